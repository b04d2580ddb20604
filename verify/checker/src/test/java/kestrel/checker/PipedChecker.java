package kestrel.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import kestrel.checker.spread.Division;
import kestrel.checker.spread.Inlets;
import kestrel.checker.spread.Outlets;
import kestrel.checker.spread.Recording;
import kestrel.checker.spread.Route;
import kestrel.checker.spread.Share;
import kestrel.checker.spread.SpreadChecker;

/** A whole spread check in one process. Its shares have only pipes in common, and their tallies pass as bytes. */
public final class PipedChecker implements Checker {
    private static final long MEMORY_BYTES = 256 << 20;

    private final Map<Route, CompletableFuture<Pipe>> pipes = new ConcurrentHashMap<>();
    private final List<Recording> recordings;
    private final SpreadChecker checker;
    private int historiesTaken;

    /** The clock moves only as the calling thread records, so the verdict depends on no timing. */
    PipedChecker(List<Pair> pairs, Division division, long microsPerRecord) {
        this(pairs, division, recordings(division, microsPerRecord));
    }

    /** The first recording is the director's. */
    public PipedChecker(List<Pair> pairs, Division division, List<Recording> recordings) {
        this.recordings = recordings;
        Inlets inlets = route -> Channels.newInputStream(pipeOf(route).join().source());
        Outlets outlets = route -> {
            Pipe pipe = Pipe.open();
            pipeOf(route).complete(pipe);
            return Channels.newOutputStream(pipe.sink());
        };
        List<Share> shares = IntStream.range(0, division.shares())
                .mapToObj(share -> throughBytes(new CheckerShare(pairs, division, share, inlets, outlets)))
                .toList();
        recordings.stream().skip(1).forEach(recording -> recording.startSending(outlets));
        checker = new SpreadChecker(
                division, shares, outlets, recordings.getFirst(), _ -> recordings.forEach(Recording::throwIfFailed));
    }

    @Override
    public History newHistory() {
        return recordings.get(historiesTaken++).history();
    }

    @Override
    public long violationCount() {
        return checker.violationCount();
    }

    @Override
    public FinalState finish() {
        recordings.forEach(Recording::end);
        return checker.finish();
    }

    @Override
    public void close() {
        recordings.forEach(Recording::close);
        for (CompletableFuture<Pipe> each : pipes.values()) {
            each.cancel(false);
            var _ = each.thenAccept(PipedChecker::close);
        }
    }

    private static List<Recording> recordings(Division division, long microsPerRecord) {
        Thread recorder = Thread.currentThread();
        AtomicLong micros = new AtomicLong();
        LongSupplier clock = () -> micros.addAndGet(Thread.currentThread().equals(recorder) ? microsPerRecord : 0);
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));
        return IntStream.range(0, division.recordings())
                .mapToObj(number -> new Recording(number, division, clock, MEMORY_BYTES, folder))
                .toList();
    }

    private CompletableFuture<Pipe> pipeOf(Route route) {
        return pipes.computeIfAbsent(route, _ -> new CompletableFuture<>());
    }

    private static void close(Pipe pipe) {
        try {
            pipe.sink().close();
            pipe.source().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Share throughBytes(Share share) {
        return new Share() {
            @Override
            public Status status() {
                return share.status();
            }

            @Override
            public Tally tally() {
                return Tally.of(share.tally().toBytes());
            }
        };
    }
}
