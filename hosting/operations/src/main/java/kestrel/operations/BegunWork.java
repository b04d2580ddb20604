package kestrel.operations;

import java.util.HashSet;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.Trade;
import kestrel.state.DerivedMachine;

/**
 * The trades and events that shards still owed at a cut of the funds log, such as the rest of a long uncross. A venue
 * that goes on from that cut makes them again by itself, so they are left out of its list of {@link Losses}.
 */
final class BegunWork {
    /** Tells a trade from any other that a site might make under its number. */
    private record Match(
            int pair,
            long tradeSeq,
            long taker,
            long takerOrder,
            long maker,
            long makerOrder,
            long price,
            long quantity) {
        static Match of(Request taker, Trade trade) {
            return new Match(
                    taker.pair,
                    trade.tradeSeq,
                    taker.account,
                    taker.order(),
                    trade.makerAccount,
                    trade.makerOrder,
                    trade.price,
                    trade.quantity);
        }
    }

    private record Step(int pair, long pairSeq, long account, long clientOrderId) {
        static Step of(ResultReader results) {
            return new Step(
                    results.request.pair, results.pairSeq, results.request.account, results.request.clientOrderId);
        }
    }

    private final Set<Match> trades = new HashSet<>();
    private final Set<Step> requests = new HashSet<>();

    /** @param shard as it was at the cut */
    void finish(DerivedMachine shard, long atMicros) {
        Encoder results = new Encoder();
        Encoder resume = new Encoder();
        new SliceWriter(resume).resume();
        long stamp = 0;
        do {
            stamp = Stamp.next(stamp, atMicros, 0);
            shard.apply(0, stamp, new Decoder().wrap(resume), results.clear());
            for (ResultReader reader = new ResultReader().wrap(new Decoder().wrap(results)); reader.hasNext(); ) {
                switch (reader.next()) {
                    case TRADE -> trades.add(Match.of(reader.request, reader.trade));
                    case REQUEST -> requests.add(Step.of(reader));
                    default -> {}
                }
            }
        } while (!results.isEmpty());
    }

    boolean hasTrade(ResultReader results) {
        return trades.contains(Match.of(results.request, results.trade));
    }

    boolean hasRequest(ResultReader results) {
        return requests.contains(Step.of(results));
    }
}
