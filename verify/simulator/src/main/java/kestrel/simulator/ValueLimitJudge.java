package kestrel.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.ResultReader;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.ValueLimit;

/**
 * Checks market makers' limits on filled value against the shards' logs of a simulated run. The logs show the order in
 * which fills were counted, which no client, and so not the independent checker, can know.
 */
final class ValueLimitJudge {
    private record Holder(long account, int asset) {}

    private record Fill(int shard, long micros, long units) {}

    /** A request or an uncross. */
    private record Step(int pair, long pairSeq) {}

    /** From one setting of a limit to the next. */
    private static final class Period {
        final ValueLimit limit;
        final List<Fill> fills = new ArrayList<>();
        final BitSet trippedShards = new BitSet();
        final List<Step> trippingSteps = new ArrayList<>();

        Period(ValueLimit limit) {
            this.limit = limit;
        }

        boolean isReached(long endMicros, IntPredicate shards) {
            long startMicros = endMicros - 1000 * limit.windowMillis();
            long units = fills.stream()
                    .filter(fill -> shards.test(fill.shard) && fill.micros > startMicros && fill.micros <= endMicros)
                    .mapToLong(Fill::units)
                    .sum();
            return limit.units() > 0 && units >= limit.units();
        }
    }

    private final Listing listing;
    private final ResultReader result = new ResultReader();
    private final Map<Holder, List<Period>> periods = new LinkedHashMap<>();
    /** How many of those the shard at hand has begun. */
    private final Map<Holder, Integer> begun = new HashMap<>();

    private int shard;

    ValueLimitJudge(Listing listing) {
        this.listing = listing;
    }

    /** It needs whole logs. With a wrong clock, a fill may come too late for funds to count it in its own window. */
    void require(LogAgreement logs, boolean trueClocks) {
        for (shard = 0; shard < listing.shards(); shard++) {
            List<Program.Seen> entries = logs.entriesFrom(ServiceNames.shard(shard), 0);
            if (entries == null) {
                return;
            }
            begun.clear();
            entries.forEach(this::take);
        }
        if (trueClocks) {
            periods.values().forEach(all -> all.forEach(period -> requireSum(period, period.equals(all.getLast()))));
        }
    }

    /** The next setting may come before funds has heard of the last fill. */
    private void requireSum(Period period, boolean isLast) {
        boolean isReached = period.fills.stream().anyMatch(fill -> period.isReached(fill.micros, _ -> true));
        int tripped = period.trippedShards.cardinality();
        if (isReached ? isLast && tripped < listing.shards() : tripped > 0) {
            throw new Failure(
                    period.limit + " tripped on the shards " + period.trippedShards + " after " + period.fills);
        }
    }

    private void take(Program.Seen entry) {
        result.wrap(Decoder.of(entry.payload()));
        while (result.hasNext()) {
            switch (result.next()) {
                case PROMPT -> {
                    if (result.valueLimit != null) {
                        onLimit(result.valueLimit);
                    }
                }
                case LADDER -> onLadder(result.ladder);
                case TRADE -> {
                    long micros = result.trade.inUncross ? result.trade.uncrossMicros : entry.micros();
                    if (result.trade.makerIsLevel) {
                        onFill(result.trade.makerAccount, micros);
                    }
                    if (result.trade.takerIsLevel) {
                        onFill(result.request.account, micros);
                    }
                }
                default -> {}
            }
        }
    }

    private void onLimit(ValueLimit limit) {
        Holder holder = new Holder(limit.account(), limit.asset());
        List<Period> all = periods.computeIfAbsent(holder, _ -> new ArrayList<>());
        if (limit.trips()) {
            periodOf(holder).trippedShards.set(shard);
        } else if (limit.sets() && begun.merge(holder, 1, Integer::sum) > all.size()) {
            all.add(new Period(limit));
        }
    }

    private void onLadder(LadderChange change) {
        Period period = periodOf(
                new Holder(change.account, listing.pairs().get(change.pair).quote()));
        if (change.cause == LadderChange.Cause.VALUE_TRIP) {
            period.trippedShards.set(shard);
        }
        if (change.cause == LadderChange.Cause.QUOTE && period.trippedShards.get(shard) && !change.standing.isEmpty()) {
            throw new Failure(period.limit + " had tripped before " + change);
        }
    }

    private void onFill(long account, long micros) {
        Pair pair = listing.pairs().get(result.request.pair);
        Period period = periodOf(new Holder(account, pair.quote()));
        Step step = new Step(pair.id(), result.pairSeq);
        boolean finishes = (result.trade.inUncross || result.request.tif == TimeInForce.FOK)
                && period.trippingSteps.contains(step);
        if (period.trippedShards.get(shard) && !finishes) {
            throw new Failure(period.limit + " had been reached before a level filled at " + step);
        }
        period.fills.add(new Fill(shard, micros, pair.cost(result.trade.price, result.trade.quantity)));
        if (period.isReached(micros, each -> each == shard)) {
            period.trippedShards.set(shard);
            period.trippingSteps.add(step);
        }
    }

    private Period periodOf(Holder holder) {
        int count = begun.getOrDefault(holder, 0);
        return count == 0
                ? new Period(ValueLimit.set(holder.account, holder.asset, 0, 0))
                : periods.getOrDefault(holder, List.of()).get(count - 1);
    }
}
