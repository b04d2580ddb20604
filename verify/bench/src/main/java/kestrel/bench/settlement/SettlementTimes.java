package kestrel.bench.settlement;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import kestrel.settlement.SettlementMachine;
import kestrel.state.Memory;

/** Prints what settlement's machine takes for a run's logs. {@code time-settlement} makes the logs and starts it. */
public final class SettlementTimes {
    private static final int ROUNDS = 4;

    private SettlementTimes() {}

    /** Takes the cluster's folder and its count of shards. The first round is cold. */
    public static void main(String[] args) throws IOException {
        LaneLogs whole = LaneLogs.read(Path.of(args[0]), Integer.parseInt(args[1]));
        TradeExtract extract = new TradeExtract();
        for (int round = 0; round < ROUNDS; round++) {
            long sinceNanos = System.nanoTime();
            LaneLogs trades =
                    whole.narrowed(entry -> entry.wrap(extract.of(entry).bytes()));
            System.out.printf("finding the trades in stored entries: %d ms%n", millisSince(sinceNanos));
            time("whole entries", whole);
            time("trades alone", trades);
        }
    }

    /** The ledger's checksum must be the same on every line. */
    private static void time(String name, LaneLogs logs) {
        SettlementMachine machine = new SettlementMachine(new Memory(), logs.shards());
        LaneLogs.apply(logs.funding(), machine, new Encoder());
        Encoder ledger = new Encoder(logs.traffic().size());
        long sinceNanos = System.nanoTime();
        LaneLogs.apply(logs.traffic(), machine, ledger);
        long millis = millisSince(sinceNanos);
        System.out.printf(
                "%s: %d ms for %d bytes with %d trades; ledger %08x%n",
                name,
                millis,
                logs.traffic().size(),
                machine.pairs().stream()
                        .mapToLong(pair -> machine.lastTradeSeq(pair.id()))
                        .sum(),
                Bytes.crc32c(ledger.array(), 0, ledger.size()));
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }
}
