package kestrel.audit;

import kestrel.cluster.CommandException;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Listing;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerVisitor;

/** A running cluster's ledger, archive included, with all that any client had been told when it was opened. */
public final class Ledger implements AutoCloseable {
    /** Takes trades, each of which is valid only during the call. */
    @FunctionalInterface
    public interface TradeSink {
        /** The time is when funds accepted the taker's request, in microseconds since the Unix epoch. */
        void trade(long timeMicros, LedgerTrade trade);
    }

    private final RemoteCluster cluster;
    private final Cut cut;

    /** Throws {@link CommandException} if the cluster cannot be reached. */
    public Ledger(ClusterSpec spec) {
        this(spec, Long.MAX_VALUE);
    }

    /** The same, with every trade that bears a time before a stamp which has passed. */
    public Ledger(ClusterSpec spec, long toStamp) {
        cluster = new RemoteCluster(spec);
        try {
            cluster.awaitUncrosses(toStamp);
            cut = Cut.served(cluster, ServiceNames.SETTLEMENT);
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public Listing listing() {
        return cut.survey().listing();
    }

    /** In the ledger's order. It waits for settlement as long as that keeps moving. */
    public void forEachTrade(TradeSink sink) {
        read((stamp, kind, record) -> {
            if (kind == LedgerRecord.TRADE) {
                sink.trade(record.timeMicros(stamp), record.trade);
            }
        });
    }

    /** As {@link #forEachTrade}, for every record. It fails at a transfer that a promotion could still lose. */
    public void forEachRecord(LedgerVisitor visitor) {
        StandbyWait standby = cluster.newStandbyWait();
        WitnessWait witness = cluster.newWitnessWait();
        boolean waits = StandbyWait.appliesTo(cut.survey().wiring().venue());
        read((stamp, kind, record) -> {
            if (waits) {
                standby.before(stamp, kind, record);
            }
            witness.before(stamp, kind, record);
            visitor.record(stamp, kind, record);
        });
    }

    private void read(LedgerVisitor visitor) {
        LedgerReader reader = new LedgerReader();
        try (Entries entries = cut.read(ServiceNames.SETTLEMENT, Cursor.START)) {
            while (entries.next()) {
                reader.wrap(entries.payload()).visit(entries.stamp(), visitor);
            }
        } catch (Violation | Unreadable | Overtaken e) {
            throw new CommandException("cannot read the ledger: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
