package kestrel.checker;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The makers' limits by value, across the pairs of a quote asset. No client can know in which order different pairs' fills were counted.
 * So each pair takes the venue's word for when a limit tripped, and at the end this judges those words by the fills of all pairs.
 */
final class ValueLimits {
    private record Owner(long account, int asset) {}

    /** It holds everywhere for requests that are sent after {@code doneTick}. */
    private record Limit(long units, long windowMicros, long sentTick, long doneTick) {}

    /** It happened between the ticks. {@code tripped} says whether its pair's ladder was pulled straight after its request. */
    private record Fill(int pair, long venueMicros, long units, long fromTick, long toTick, boolean tripped) {}

    private static final class Maker {
        final List<Limit> limits = new ArrayList<>();
        final List<Fill> fills = new ArrayList<>();
        /** When the venue said that a limit had tripped. */
        final List<Long> tripTicks = new ArrayList<>();

        boolean hasLadderLeft;
    }

    /** When each limit was sent. Every stage is told, unlike the rest. */
    private final Map<Owner, List<Long>> sentTicks = new HashMap<>();

    private final Map<Owner, Maker> makers = new HashMap<>();

    boolean isInUse() {
        return !sentTicks.isEmpty();
    }

    void sent(long account, Pair pair, long tick) {
        sentTicks
                .computeIfAbsent(new Owner(account, pair.quoteAsset()), _ -> new ArrayList<>())
                .add(tick);
    }

    boolean concerns(long account, Pair pair) {
        return isInUse() && sentTicks.containsKey(new Owner(account, pair.quoteAsset()));
    }

    long countSentBy(long account, Pair pair, long tick) {
        return sentTicks.getOrDefault(new Owner(account, pair.quoteAsset()), List.of()).stream()
                .filter(sent -> sent <= tick)
                .count();
    }

    void set(Request protect, Pair pair) {
        maker(protect.account, pair)
                .limits
                .add(new Limit(protect.quantity, protect.windowMicros, protect.sentTick, protect.resultTick));
    }

    void filled(long account, Pair pair, long units, long venueMicros, long fromTick, long toTick, boolean tripped) {
        maker(account, pair).fills.add(new Fill(pair.id(), venueMicros, units, fromTick, toTick, tripped));
    }

    void tripped(long account, Pair pair, long tick) {
        maker(account, pair).tripTicks.add(tick);
    }

    void leftStanding(long account, Pair pair) {
        maker(account, pair).hasLadderLeft = true;
    }

    /** What the stages have seen together, once they have finished. */
    static ValueLimits join(List<ValueLimits> stages) {
        ValueLimits all = new ValueLimits();
        stages.forEach(stage -> stage.makers.forEach((owner, part) -> {
            Maker whole = all.makers.computeIfAbsent(owner, _ -> new Maker());
            whole.limits.addAll(part.limits);
            whole.fills.addAll(part.fills);
            whole.tripTicks.addAll(part.tripTicks);
            whole.hasLadderLeft |= part.hasLadderLeft;
        }));
        return all;
    }

    /** Writes what {@link #join} needs. */
    void write(DataOutput out) throws IOException {
        out.writeInt(makers.size());
        for (var entry : makers.entrySet()) {
            Maker maker = entry.getValue();
            write(out, entry.getKey().account, entry.getKey().asset);
            out.writeBoolean(maker.hasLadderLeft);
            out.writeInt(maker.limits.size());
            for (Limit limit : maker.limits) {
                write(out, limit.units, limit.windowMicros, limit.sentTick, limit.doneTick);
            }
            out.writeInt(maker.fills.size());
            for (Fill fill : maker.fills) {
                write(out, fill.pair, fill.venueMicros, fill.units, fill.fromTick, fill.toTick);
                out.writeBoolean(fill.tripped);
            }
            out.writeInt(maker.tripTicks.size());
            for (long tick : maker.tripTicks) {
                out.writeLong(tick);
            }
        }
    }

    private static void write(DataOutput out, long... numbers) throws IOException {
        for (long number : numbers) {
            out.writeLong(number);
        }
    }

    static ValueLimits read(DataInput in) throws IOException {
        ValueLimits all = new ValueLimits();
        for (int owners = in.readInt(); owners > 0; owners--) {
            Maker maker = new Maker();
            all.makers.put(new Owner(in.readLong(), (int) in.readLong()), maker);
            maker.hasLadderLeft = in.readBoolean();
            for (int left = in.readInt(); left > 0; left--) {
                maker.limits.add(new Limit(in.readLong(), in.readLong(), in.readLong(), in.readLong()));
            }
            for (int left = in.readInt(); left > 0; left--) {
                maker.fills.add(new Fill(
                        (int) in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readBoolean()));
            }
            for (int left = in.readInt(); left > 0; left--) {
                maker.tripTicks.add(in.readLong());
            }
        }
        return all;
    }

    /** For the {@link #join} of all stages. */
    void judge(Violations violations) {
        makers.forEach((owner, maker) -> {
            String whose = "the limit of account " + owner.account + " in asset " + owner.asset;
            if (!maker.tripTicks.stream()
                    .allMatch(tick -> maker.limits.stream().anyMatch(limit -> mayBeReached(maker, limit, tick)))) {
                violations.add(Promise.MAKER_PROTECTION, whose + " tripped before its fills had reached it");
            }
            if (maker.limits.stream().anyMatch(limit -> wasPassed(maker, limit))) {
                violations.add(Promise.MAKER_PROTECTION, whose + " was reached, but a ladder stayed");
            }
        });
    }

    /** Shards' times need not be in step, so each pair may have its own window. */
    private static boolean mayBeReached(Maker maker, Limit limit, long byTick) {
        List<Fill> possible = maker.fills.stream()
                .filter(fill -> fill.toTick >= limit.sentTick && fill.fromTick <= byTick)
                .toList();
        Map<Integer, Long> mostByPair = new HashMap<>();
        for (int i = 0; i < possible.size(); i++) {
            mostByPair.merge(possible.get(i).pair, windowOnPair(possible, i, limit), Math::max);
        }
        return limit.units > 0
                && limit.sentTick <= byTick
                && mostByPair.values().stream().mapToLong(Long::longValue).sum() >= limit.units;
    }

    /** One pair's fills must trip it at once, and all pairs' together in the end. */
    private static boolean wasPassed(Maker maker, Limit limit) {
        long endTick = maker.limits.stream()
                .filter(other -> !other.equals(limit) && other.doneTick >= limit.sentTick)
                .mapToLong(Limit::sentTick)
                .min()
                .orElse(Long.MAX_VALUE);
        List<Fill> certain = maker.fills.stream()
                .filter(fill -> limit.units > 0 && fill.fromTick > limit.doneTick && fill.toTick < endTick)
                .toList();
        for (int i = 0; i < certain.size(); i++) {
            if (!certain.get(i).tripped && windowOnPair(certain, i, limit) >= limit.units) {
                return true;
            }
        }
        var times = maker.fills.stream()
                .filter(fill -> fill.toTick >= limit.sentTick)
                .collect(Collectors.summarizingLong(Fill::venueMicros));
        return maker.hasLadderLeft
                && endTick == Long.MAX_VALUE
                && !certain.isEmpty()
                && times.getMax() - times.getMin() < limit.windowMicros
                && certain.stream().mapToLong(Fill::units).sum() >= limit.units;
    }

    /** The value of a fill, and of those before it on its pair within the window. */
    private static long windowOnPair(List<Fill> fills, int index, Limit limit) {
        Fill last = fills.get(index);
        return fills.subList(0, index + 1).stream()
                .filter(fill -> fill.pair == last.pair && last.venueMicros - fill.venueMicros < limit.windowMicros)
                .mapToLong(Fill::units)
                .sum();
    }

    private Maker maker(long account, Pair pair) {
        return makers.computeIfAbsent(new Owner(account, pair.quoteAsset()), _ -> new Maker());
    }
}
