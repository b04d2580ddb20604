package kestrel.checker.accounts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import kestrel.checker.Promise;
import kestrel.checker.Table;
import kestrel.checker.Violations;
import kestrel.checker.recording.Header;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks one read of an account's balances. The answer must equal what was certain when the read began, plus some of
 * the effects that were in flight. With few in flight every legal combination is tried, across all assets together.
 * With more, each figure is held to its bounds.
 */
public final class BalanceRead extends Question {
    public static final int FIRST_ROW = 4;
    public static final int ROW_WORDS = 4;

    private static final int MAX_EFFECTS_TO_COMBINE = 7;

    /** The row of an asset that the answer leaves out. */
    private static final int UNREAD = -ROW_WORDS;

    /** One figure of the answer: what was read, what was certain, and how far the effects in flight could move it. */
    private static final class Figure {
        long read;
        long certain;
        long fall;
        long rise;

        void mayMove(int figure, Swing possibleAtEnd, Swing certainAtStart) {
            fall = possibleAtEnd.without(certainAtStart, figure + Swing.FALL);
            rise = possibleAtEnd.without(certainAtStart, figure + Swing.RISE);
        }

        boolean inBounds() {
            return read >= 0 && (read >= certain ? read - certain <= rise : certain - read <= fall);
        }

        @Override
        public String toString() {
            return read + " (certain " + certain + ", in flight -" + fall + " to +" + rise + ")";
        }
    }

    private static final class Holding {
        final Figure total = new Figure();
        final Figure available = new Figure();
        boolean checked;

        /** Null for an asset that was read just as it was certain at the start. */
        @Nullable
        Swing certainAtStart;
    }

    private final long[] rows;
    private final boolean allAssets;
    private final Int2ObjectHashMap<Holding> holdings = new Int2ObjectHashMap<>();
    private final List<Effect> inFlight = new ArrayList<>();
    private final List<Holding> moving = new ArrayList<>();

    BalanceRead(long[] words, int at) {
        super(words, at);
        allAssets = Header.firstCode(words[at]) != 0;
        rows = Arrays.copyOfRange(words, at + FIRST_ROW, at + Header.length(words[at]));
    }

    public static void checkSum(
            Violations violations, long account, int asset, long total, long available, long locked) {
        if ((total | available | locked) < 0 || total != available + locked) {
            violations.add(
                    total == available + locked ? Promise.NO_OVERSPEND : Promise.BALANCE_SUM,
                    "account " + account + " asset " + asset + " shows total " + total + ", available " + available
                            + ", locked " + locked);
        }
    }

    void checkSums(Violations violations) {
        for (int row = 0; row < rows.length; row += ROW_WORDS) {
            checkSum(violations, account, (int) rows[row], rows[row + 1], rows[row + 2], rows[row + 3]);
        }
    }

    @Override
    void start(Balances balances, OrderIds ids, InFlightEffects doubts) {
        Int2IntHashMap rowOfAsset = new Int2IntHashMap(rows.length / 2 + 1, 0.65f, UNREAD);
        for (int row = 0; row < rows.length; row += ROW_WORDS) {
            rowOfAsset.put((int) rows[row], row);
        }
        Table held = balances.rows;
        balances.forEachRowOf(account, row -> {
            int asset = (int) held.number(row);
            keepIfItDiffers(
                    asset,
                    rowOfAsset.remove(asset),
                    held.get(row, Balances.TOTAL),
                    held.get(row, Balances.AVAILABLE),
                    doubts);
        });
        rowOfAsset.forEachInt((asset, row) -> keepIfItDiffers(asset, row, 0, 0, doubts));
    }

    /** What was read just as it was certain is within any bounds. A maker has thousands of such assets, so they get no object. */
    private void keepIfItDiffers(int asset, int row, long total, long available, InFlightEffects doubts) {
        long readTotal = row == UNREAD ? 0 : rows[row + 1];
        long readAvailable = row == UNREAD ? 0 : rows[row + 2];
        if (readTotal != total || readAvailable != available || (total | available) < 0) {
            Holding holding = asRead(row);
            holding.total.certain = total;
            holding.available.certain = available;
            holding.certainAtStart = doubts.certain.soFar(asset);
            holdings.put(asset, holding);
        }
    }

    @Override
    void uncertain(Effect effect) {
        inFlight.add(effect.copy());
        moving.add(holding(effect.payingAsset));
        moving.add(holding(effect.receivingAsset));
    }

    @Override
    boolean isCurious() {
        return inFlight.size() <= MAX_EFFECTS_TO_COMBINE;
    }

    @Override
    void judge(Violations violations, InFlightEffects doubts) {
        for (var entry : holdings.entrySet()) {
            Holding holding = entry.getValue();
            if (holding.certainAtStart != null) {
                Swing possible = doubts.possible.soFar(entry.getKey());
                holding.total.mayMove(Swing.TOTAL, possible, holding.certainAtStart);
                holding.available.mayMove(Swing.AVAILABLE, possible, holding.certainAtStart);
            }
            if (holding.checked && !(holding.total.inBounds() && holding.available.inBounds())) {
                violations.add(
                        Promise.BALANCE_READ,
                        "account " + account + " asset " + entry.getKey() + " was read as total " + holding.total
                                + ", available " + holding.available);
                return;
            }
        }
        if (inFlight.size() <= MAX_EFFECTS_TO_COMBINE) {
            inFlight.sort(
                    Comparator.<Effect>comparingInt(effect -> effect.pair).thenComparingLong(effect -> effect.pairSeq));
            if (!explains(0, Long.MAX_VALUE)) {
                violations.add(
                        Promise.BALANCE_READ,
                        "account " + account + " was read in a state that no combination of its " + inFlight.size()
                                + " effects in flight gives: [asset, total, available, locked]... = "
                                + Arrays.toString(rows));
            }
        }
    }

    /** Tries each step of each remaining effect. A pair's results apply in order, so none applies after one left out. */
    private boolean explains(int index, long firstLeftOut) {
        if (index == inFlight.size()) {
            return matches();
        }
        Effect effect = inFlight.get(index);
        long limit = index > 0 && inFlight.get(index - 1).pair == effect.pair ? firstLeftOut : Long.MAX_VALUE;
        long leftOut = Math.min(limit, effect.pairSeq);
        Holding paying = holding(effect.payingAsset);
        Holding receiving = holding(effect.receivingAsset);
        if (explains(index + 1, leftOut)
                || explainsLocked(paying, effect.locked + effect.strayLock, index + 1, leftOut)
                || explainsLocked(receiving, effect.strayLock, index + 1, leftOut)) {
            return true;
        }
        if (effect.pairSeq > limit) {
            return false;
        }
        apply(effect, paying, receiving, 1);
        boolean explained = explains(index + 1, limit);
        apply(effect, paying, receiving, -1);
        return explained;
    }

    private boolean explainsLocked(Holding holding, long units, int index, long firstLeftOut) {
        holding.available.certain -= units;
        boolean explained = units != 0 && explains(index, firstLeftOut);
        holding.available.certain += units;
        return explained;
    }

    private static void apply(Effect effect, Holding paying, Holding receiving, int sign) {
        paying.total.certain -= sign * effect.paid;
        paying.available.certain += sign * (effect.released - effect.locked);
        receiving.total.certain += sign * effect.received;
        receiving.available.certain += sign * effect.received;
    }

    private boolean matches() {
        for (Holding holding : moving) {
            if (holding.checked
                    && (holding.total.read != holding.total.certain
                            || holding.available.read != holding.available.certain)) {
                return false;
            }
        }
        return true;
    }

    private Holding holding(int asset) {
        Holding holding = holdings.get(asset);
        if (holding == null) {
            int row = rows.length - ROW_WORDS;
            while (row != UNREAD && rows[row] != asset) {
                row -= ROW_WORDS;
            }
            holding = asRead(row);
            holdings.put(asset, holding);
        }
        return holding;
    }

    /** An asset of which exactly what was read is certain. */
    private Holding asRead(int row) {
        Holding holding = new Holding();
        holding.checked = allAssets || row != UNREAD;
        if (row != UNREAD) {
            holding.total.read = rows[row + 1];
            holding.total.certain = rows[row + 1];
            holding.available.read = rows[row + 2];
            holding.available.certain = rows[row + 2];
        }
        return holding;
    }
}
