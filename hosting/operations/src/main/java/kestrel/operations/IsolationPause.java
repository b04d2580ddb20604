package kestrel.operations;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import kestrel.log.RecordFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.operate.SetIsolated;

/**
 * Turns the isolation of busy shards off while a command empties a process, and on again afterwards. Funds would
 * otherwise move twins straight onto the process that has just been emptied. A file lets the rerun of an interrupted
 * command finish.
 */
final class IsolationPause {
    /** The shards to isolate again, for the rerun of a command that was interrupted. */
    private static final String FILE = "paused-isolation";

    private IsolationPause() {}

    static void during(Site site, Runnable work) {
        Set<Integer> shards =
                new TreeSet<>(site.survey().wiring().venue().placement().isolated());
        Decoder noted = RecordFile.read(site.notes(), FILE);
        if (noted != null) {
            shards.addAll(noted.list(Decoder::count));
        }
        if (shards.isEmpty()) {
            work.run();
            return;
        }
        RecordFile.replace(
                site.notes(), FILE, new Encoder().list(List.copyOf(shards), (shard, out) -> out.varint(shard)));
        try {
            shards.forEach(shard -> site.operate(new SetIsolated(shard, false)));
            work.run();
        } finally {
            shards.forEach(shard -> site.operate(new SetIsolated(shard, true)));
            site.notes().disk().delete(FILE);
        }
    }
}
