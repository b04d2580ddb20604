package kestrel.platform;

import java.util.List;

/** Draws a variant for each slot of the wall clock, so that all processes agree. */
public final class Trial {
    public static final List<String> NAMES = List.of(System.getenv()
            .getOrDefault("KESTREL_TRIAL", "main,spin,spinall,client")
            .split(",", -1));
    public static final long SLOT_MILLIS = Long.parseLong(System.getenv().getOrDefault("KESTREL_TRIAL_MS", "700"));

    private Trial() {}

    /** Each round of slots has every variant once, and the order changes from round to round. */
    public static String at(long wallMillis) {
        long slot = wallMillis / SLOT_MILLIS;
        long shift = (slot / NAMES.size() * 0x9E3779B97F4A7C15L) >>> 40;
        long step = (shift & 1024) == 0 ? slot : -slot;
        return NAMES.get(Math.floorMod(step + shift, NAMES.size()));
    }

    public static boolean is(String name) {
        return at(System.currentTimeMillis()).contains(name);
    }

    public static boolean isSettled(long wallMillis) {
        long into = wallMillis % SLOT_MILLIS;
        return into > SLOT_MILLIS * 3 / 10 && into < SLOT_MILLIS * 9 / 10;
    }
}
