package kestrel.bench.settlement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import kestrel.log.LoneFile;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;
import kestrel.state.DerivedMachine;

/**
 * The input of settlement's microbenchmark: a real run's shard and transfer logs, merged and in memory. The transfers
 * that come before the first order are kept apart, as the set-up.
 */
public record LaneLogs(int shards, Encoder funding, Encoder traffic) {
    /** As much as settlement's process hands its machine at once. */
    private static final int RUN_BYTES = 128 * 1024;

    private record Stored(int lane, long stamp, Encoder payload) {}

    /** From a stopped cluster on this host, whose lanes have trimmed nothing. */
    public static LaneLogs read(Path cluster, int shards) throws IOException {
        List<Stored> all = new ArrayList<>();
        readLane(cluster, shards, shards, all);
        for (int shard = 0; shard < shards; shard++) {
            readLane(cluster, shard, shards, all);
        }
        // The sort is stable, so transfers stay first within a stamp.
        all.sort(Comparator.comparingLong(Stored::stamp));
        LaneLogs logs = new LaneLogs(shards, new Encoder(), new Encoder());
        for (Stored entry : all) {
            Encoder to = entry.lane == shards && logs.traffic.isEmpty() ? logs.funding : logs.traffic;
            to.i64(entry.stamp).varint(entry.lane).blob(entry.payload);
        }
        return logs;
    }

    /** With each of the shards' entries changed, and left out if that leaves nothing. */
    public LaneLogs narrowed(UnaryOperator<Decoder> narrow) {
        Encoder kept = new Encoder();
        Decoder view = new Decoder();
        for (Decoder in = new Decoder().wrap(traffic); in.hasRemaining(); ) {
            long stamp = in.i64();
            int lane = in.count();
            Decoder entry = lane == shards ? in.blob(view) : narrow.apply(in.blob(view));
            if (entry.hasRemaining()) {
                kept.i64(stamp).varint(lane).varint(entry.remaining()).raw(entry);
            }
        }
        return new LaneLogs(shards, funding, kept);
    }

    /** Adds the entries that the machine writes to {@code ledger}. */
    public static void apply(Encoder entries, DerivedMachine machine, Encoder ledger) {
        Decoder view = new Decoder();
        Encoder out = new Encoder();
        int finishedAt = 0;
        for (Decoder in = new Decoder().wrap(entries); in.hasRemaining(); ) {
            long stamp = in.i64();
            machine.applyInRun(in.count(), stamp, in.blob(view), out.clear());
            if (!out.isEmpty()) {
                ledger.i64(stamp).blob(out);
            }
            if (in.offset() - finishedAt >= RUN_BYTES || !in.hasRemaining()) {
                machine.finishRun();
                finishedAt = in.offset();
            }
        }
    }

    private static void readLane(Path cluster, int lane, int shards, List<Stored> into) throws IOException {
        String service = ServiceNames.derived(lane, shards);
        Path log;
        try (Stream<Path> processes = Files.list(cluster.resolve("data"))) {
            log = processes
                    .map(process -> process.resolve("log").resolve(service))
                    .filter(Files::isDirectory)
                    .findFirst()
                    .orElseThrow(() -> new IOException(cluster + " has no log of " + service));
        }
        try (Stream<Path> files = Files.list(log)) {
            files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".segment"))
                    .sorted()
                    .forEach(name -> LoneFile.readSegment(
                            LoneFile.folder(FolderDisk.readOnly(log), name),
                            name,
                            (entry, _) ->
                                    into.add(new Stored(lane, entry.stamp(), new Encoder(0).raw(entry.payload())))));
        }
    }
}
