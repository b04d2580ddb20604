package kestrel.pipeline.spec;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import kestrel.protocol.Words;

/** The settings that differ from their defaults. */
public record Tuning(Map<Setting, Long> overrides) {
    public static final Tuning DEFAULT = new Tuning(Map.of());
    /** A quiet WebSocket is told its cursor this often, or the logs would be trimmed past it. */
    public static final long CURSOR_NANOS = 5_000_000_000L;

    /** Its age when the client leaves, with a second for the cursor's way there. */
    private static final long CURSOR_AGE_NANOS = CURSOR_NANOS + 1_000_000_000L;

    private static final long MAX_BUFFER_BYTES = 1 << 30;
    private static final long MAX_VALUE = 1L << 42;

    public Tuning {
        overrides = Collections.unmodifiableMap(new TreeMap<>(overrides));
        overrides.forEach((setting, value) -> {
            boolean buffer =
                    setting.name().endsWith("SEGMENT_BYTES") || setting.name().endsWith("CACHE_BYTES");
            long most = buffer ? MAX_BUFFER_BYTES : MAX_VALUE;
            if (value < setting.least || value > most) {
                throw new IllegalArgumentException(
                        Words.of(setting) + " must be from " + setting.least + " to " + most);
            }
        });
    }

    public Tuning with(Setting setting, long value) {
        Map<Setting, Long> changed = new TreeMap<>(overrides);
        changed.put(setting, value);
        return new Tuning(changed);
    }

    /** Takes a setting by its name in lower case. */
    public Tuning with(String name, long value) {
        for (Setting setting : Setting.values()) {
            if (Words.of(setting).equals(name)) {
                return with(setting, value);
            }
        }
        throw new IllegalArgumentException("there is no setting named " + name);
    }

    public long get(Setting setting) {
        return overrides.getOrDefault(setting, setting.standard);
    }

    /** How long shards' logs are kept. A grace that is shorter than a cursor's age is of no use to clients, and gets no margin. */
    public long shardLogNanos() {
        long grace = nanos(Setting.RESUME_GRACE_MS);
        return grace < CURSOR_AGE_NANOS ? grace : grace + CURSOR_AGE_NANOS;
    }

    /** A setting in milliseconds or microseconds, as nanoseconds. */
    public long nanos(Setting setting) {
        return get(setting) * (setting.name().endsWith("_MS") ? 1_000_000 : 1000);
    }
}
