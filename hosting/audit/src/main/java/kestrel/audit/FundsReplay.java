package kestrel.audit;

import java.util.List;
import kestrel.funds.FundsMachine;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Venue;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;

/**
 * A funds partition, rebuilt at the cut from a snapshot and its own log.
 *
 * @param feedback how far it had then taken the shards' logs and the ledger
 */
record FundsReplay(int partition, FundsMachine machine, FeedbackCursors feedback) {
    static FundsReplay run(Cut cut, Replay.Reach reach, Findings findings, int partition) {
        try (Replay<FundsMachine> replay = new Replay<>(
                cut,
                reach,
                findings,
                ServiceNames.funds(partition),
                List.of(),
                SnapshotHeader::input,
                memory -> new FundsMachine(memory, partition))) {
            if (replay.state.header().stamp() > cut.stamp()) {
                throw new Overtaken(ServiceNames.funds(partition) + " has only later snapshots");
            }
            FeedbackCursors feedback = new FeedbackCursors(replay.state.header().inputs());
            replay.state
                    .machine()
                    .checkRevocations(found -> findings.add(ServiceNames.funds(partition) + ": " + found));
            BatchReader batch = new BatchReader();
            while (replay.stored.next()) {
                long stamp = replay.stored.stamp();
                replay.before(stamp);
                replay.state.machine().apply(stamp, batch.read(replay.stored.payload(), feedback));
            }
            Venue reached = replay.state.machine().venue();
            if (reached != null
                    && reached.ownership().partitions() > cut.survey().listing().partitions()) {
                throw new Overtaken("a funds partition has been added");
            }
            return new FundsReplay(partition, replay.finish(), feedback);
        }
    }
}
