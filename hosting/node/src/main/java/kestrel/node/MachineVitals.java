package kestrel.node;

import java.util.List;
import java.util.function.IntToLongFunction;
import kestrel.log.Restored;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.settlement.SettlementMachine;
import kestrel.state.DerivedMachine;

/**
 * Reports the metrics of a shard or of settlement, such as open orders, trades and assets held. It reads figures that
 * the state machines keep anyway, so metrics cost a request nothing.
 */
final class MachineVitals {
    private MachineVitals() {}

    static void report(DerivedService twin, Vitals out) {
        Restored<DerivedMachine> state = twin.isRetired() ? null : twin.state();
        if (state == null) {
            return;
        }
        String service = twin.store().service();
        if (state.machine() instanceof MatchingMachine shard) {
            out.add(Vital.SERVICE_OPEN_ORDERS, service, shard.openOrders());
            reportCount(Vital.SERVICE_REQUESTS_TOTAL, twin, shard.pairs(), shard::lastPairSeq, out);
            reportCount(Vital.SERVICE_TRADES_TOTAL, twin, shard.pairs(), shard::lastTradeSeq, out);
            for (Pair pair : shard.pairs()) {
                if (twin.isLive() && shard.pauseEndMicros(pair.id()) != 0) {
                    out.add(Vital.PAIR_PAUSED_UNTIL_SECONDS, pair.name(), shard.pauseEndMicros(pair.id()));
                }
            }
        } else if (state.machine() instanceof SettlementMachine ledger) {
            reportCount(Vital.SERVICE_TRADES_TOTAL, twin, ledger.pairs(), ledger::lastTradeSeq, out);
            for (int asset = 0; asset < ledger.assetLimit(); asset++) {
                String id = Integer.toString(asset);
                out.add(Vital.ASSET_HELD, id, ledger.held(asset));
                out.add(Vital.ASSET_NET_DEPOSITS, id, ledger.netDeposits(asset));
                out.add(Vital.ASSET_FEES, id, ledger.total(Listing.FEE_ACCOUNT, asset));
            }
        }
    }

    /** A twin that replays has gone back, which Prometheus would take for a reset followed by a vast rise. */
    private static void reportCount(
            Vital vital, DerivedService twin, List<Pair> pairs, IntToLongFunction countOf, Vitals out) {
        if (twin.isLive()) {
            long count = 0;
            for (Pair pair : pairs) {
                count += pair.hasPredecessor() ? 0 : countOf.applyAsLong(pair.id());
            }
            out.add(vital, twin.store().service(), count);
        }
    }
}
