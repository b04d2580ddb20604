package kestrel.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.runtime.Futures;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * What every service's replay shares: the choice of where to start, the stored log from there, and the comparison of
 * each replica's newest snapshot, the one that it would restart from, with the replayed state as it goes by.
 *
 * <p>Such a snapshot is as large as the state. So the replay only notes its own digest, and {@link Findings#putOff puts off} loading
 * the snapshot until the states have been freed.
 */
final class Replay<M extends StateMachine> implements AutoCloseable {
    /** How far back a replay starts. */
    enum Reach {
        /** At the oldest state that the retained logs lead on from. */
        OLDEST,
        /** At the newest snapshot, which trimming is least likely to overtake. */
        NEWEST
    }

    private record Saved(ClusterSurvey.Copy copy, Snapshots.Kept kept) {
        long stamp() {
            return kept.header().stamp();
        }

        String name() {
            return "snapshot " + kept.number() + " on " + copy.process();
        }
    }

    /** A snapshot that the replay has yet to reach. */
    private record Ahead(Saved saved, CompletableFuture<LongSupplier> digest) {}

    final Restored<M> state;
    final StoredLog stored;

    private final Cut cut;
    private final BiFunction<SnapshotHeader, Integer, Cursor> inputCursors;
    private final Findings findings;
    private final Function<Memory, M> factory;
    /** Oldest first. */
    private final ArrayDeque<Ahead> ahead = new ArrayDeque<>();
    /** Works beside the replay, since the replicas soon drop their snapshots. */
    private final ExecutorService fetcher = Executors.newSingleThreadExecutor();

    /** {@code upstream} names the logs that the service is derived from, in the order of its snapshots' cursors. */
    Replay(
            Cut cut,
            Reach reach,
            Findings findings,
            String service,
            List<String> upstream,
            BiFunction<SnapshotHeader, Integer, Cursor> inputCursors,
            Function<Memory, M> factory) {
        this.inputCursors = inputCursors;
        this.cut = cut;
        this.findings = findings;
        this.factory = factory;
        List<Saved> all = new ArrayList<>();
        cut.copies(service).forEach(copy -> copy.status().snapshots().forEach(kept -> all.add(new Saved(copy, kept))));
        all.sort(Comparator.comparingLong(Saved::stamp));

        Saved start = chooseStart(all, reach, service, upstream);
        if (start == null) {
            Memory memory = new Memory();
            state = new Restored<>(factory.apply(memory), memory, SnapshotHeader.empty(upstream.size()));
        } else {
            state = fetch(start).get();
        }
        stored = new StoredLog(cut, service, state.header().output());
        for (Saved saved : all) {
            boolean newest = saved.kept.equals(saved.copy.status().snapshots().getLast());
            boolean passed = saved.stamp() >= state.header().stamp() && saved.stamp() <= cut.stamp();
            if (newest && passed && !saved.equals(start)) {
                ahead.add(new Ahead(saved, CompletableFuture.supplyAsync(() -> digestLater(fetch(saved)), fetcher)));
            }
        }
    }

    /** Call it before applying each stamp. It checks the snapshots that were taken before that stamp. */
    void before(long stamp) {
        while (!ahead.isEmpty() && ahead.getFirst().saved.stamp() < stamp) {
            Ahead next = ahead.removeFirst();
            findings.putOff(comparison(findings, next.saved, Futures.join(next.digest), StateDigest.of(state)));
        }
    }

    /** It is static so that it cannot keep the replayed state in memory. */
    private static Findings.PutOff comparison(Findings findings, Saved saved, LongSupplier digest, long replayed) {
        String service = saved.copy.status().service();
        return new Findings.PutOff(service, () -> {
            if (digest.getAsLong() != replayed) {
                findings.add(service + ": " + saved.name() + " is not the state that a replay reaches");
            }
        });
    }

    private static LongSupplier digestLater(Supplier<? extends Restored<?>> snapshot) {
        return () -> StateDigest.of(snapshot.get());
    }

    /** Call it once everything up to the cut has been applied. */
    M finish() {
        before(cut.stamp() + 1);
        findings.replayedBytes.add(
                stored.cursor().position() - state.header().output().position());
        return state.machine();
    }

    @Override
    public void close() {
        stored.close();
        fetcher.close();
    }

    /** Null for the empty state at the start of history. */
    private @Nullable Saved chooseStart(List<Saved> all, Reach reach, String service, List<String> upstream) {
        List<Saved> usable = all.stream()
                .filter(saved -> leadsOn(saved.kept.header(), service, upstream))
                .toList();
        List<Saved> beforeCut =
                usable.stream().filter(saved -> saved.stamp() <= cut.stamp()).toList();
        if (reach == Reach.NEWEST && !beforeCut.isEmpty()) {
            return beforeCut.getLast();
        }
        if (leadsOn(SnapshotHeader.empty(upstream.size()), service, upstream)) {
            return null;
        }
        if (usable.isEmpty()) {
            throw new Violation("the retained logs lead on from none of its snapshots");
        }
        return usable.getFirst();
    }

    private boolean leadsOn(SnapshotHeader header, String service, List<String> upstream) {
        return isRetained(service, header.output())
                && IntStream.range(0, upstream.size())
                        .allMatch(input -> isRetained(upstream.get(input), inputCursors.apply(header, input)));
    }

    private boolean isRetained(String service, Cursor cursor) {
        return cut.copies(service).stream().anyMatch(copy -> copy.status().start() <= cursor.position());
    }

    private Supplier<Restored<M>> fetch(Saved saved) {
        findings.snapshots.increment();
        return cut.evidence().fetch(saved.copy, saved.kept.number(), factory);
    }
}
