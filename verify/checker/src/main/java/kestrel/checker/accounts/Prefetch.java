package kestrel.checker.accounts;

import kestrel.checker.Table;

/** Brings what the sweep is about to use into the processor's cache, in loops whose misses overlap. It changes nothing. */
final class Prefetch {
    private static final int MAX_EFFECTS = 256;
    private static final int WINDOWS_PER_SPAN = 64;

    private final Schedule schedule;
    private final Table balances;
    private final Table ids;
    private final int windowTicks;
    private final Effect[] effects = new Effect[MAX_EFFECTS];
    private final int[] balanceRows = new int[MAX_EFFECTS];
    private final int[] idRows = new int[2 * MAX_EFFECTS];

    @SuppressWarnings("UnusedVariable") // it keeps the reads from being compiled away
    private long sum;

    Prefetch(Schedule schedule, Table balances, Table ids, int spanTicks) {
        this.schedule = schedule;
        this.balances = balances;
        this.ids = ids;
        windowTicks = Math.max(1, spanTicks / WINDOWS_PER_SPAN);
    }

    /** Call it as the sweep comes to each tick. */
    void before(long tick) {
        if ((tick & (windowTicks - 1)) == 0) {
            fetch(gather(tick));
        }
    }

    private int gather(long from) {
        int count = 0;
        for (long tick = from; tick < from + windowTicks; tick++) {
            for (int phase = 0; phase < Schedule.PHASES; phase++) {
                for (Effect effect = schedule.peek(tick, phase); effect != null && count < MAX_EFFECTS; effect = effect.nextInTick) {
                    effects[count++] = effect;
                }
            }
        }
        return count;
    }

    private void fetch(int count) {
        for (int i = 0; i < count; i++) {
            Effect effect = effects[i];
            balanceRows[i] = balances.guess(effect.account, effect.payingAsset);
            idRows[2 * i] = ids.guess(effect.account, effect.id);
            idRows[2 * i + 1] = ids.guess(effect.account, effect.closedId);
        }
        long fetched = 0;
        for (int i = 0; i < count; i++) {
            fetched += balances.fetch(balanceRows[i]) + ids.fetch(idRows[2 * i]) + ids.fetch(idRows[2 * i + 1]);
        }
        sum += fetched;
    }
}
