package kestrel.bench.settlement;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import kestrel.settlement.DividedSettlement;

/** Times one thread against {@link DividedSettlement}, in turns. */
public final class DividedTimes {
    private DividedTimes() {}

    /** Takes the cluster's folder, its count of shards, and the rounds. */
    public static void main(String[] args) throws IOException {
        TradeExtract extract = new TradeExtract();
        LaneLogs logs = LaneLogs.read(Path.of(args[0]), Integer.parseInt(args[1]))
                .narrowed(entry -> entry.wrap(extract.of(entry).bytes()));
        for (int round = Integer.parseInt(args[2]); round > 0; round--) {
            SettlementTimes.time("one thread", logs);
            for (int shares = 1; shares <= 4; shares *= 2) {
                time(logs, shares, false);
                time(logs, shares, true);
            }
        }
    }

    private static void time(LaneLogs logs, int shares, boolean processes) throws IOException {
        try (DividedSettlement machine = new DividedSettlement(logs.shards(), shares, processes)) {
            LaneLogs.apply(logs.funding(), machine, new Encoder());
            machine.drain();
            Encoder ledger = new Encoder(logs.traffic().size());
            long bytesBefore = machine.sentBytes();
            long sinceNanos = System.nanoTime();
            LaneLogs.apply(logs.traffic(), machine, ledger);
            long sum = machine.drain();
            System.out.printf(
                    "%d %s: %d ms, %d bytes of postings; ledger %08x, postings %x%n",
                    shares,
                    processes ? "processes" : "threads",
                    (System.nanoTime() - sinceNanos) / 1_000_000,
                    machine.sentBytes() - bytesBefore,
                    Bytes.crc32c(ledger.array(), 0, ledger.size()),
                    sum);
        }
    }
}
