package kestrel.pipeline.spec;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.Words;

/** The settings that differ from their defaults. */
public record Tuning(Map<Setting, Long> overrides) {
    public static final Tuning DEFAULT = new Tuning(Map.of());
    /** A quiet WebSocket is told its cursor this often, or the logs would be trimmed past it. */
    public static final long CURSOR_NANOS = 5_000_000_000L;

    /** The most that passes between a shard's checkpoints in the archive, while it changes. */
    public static final long CHECKPOINT_MICROS = TimeUnit.HOURS.toMicros(6);

    /** The funds log and checkpoints stop this many reserves short of a full device, which leaves the ledger room. */
    private static final int ARCHIVE_RESERVES = 4;

    /** Its age when the client leaves, with a second for the cursor's way there. */
    private static final long CURSOR_AGE_NANOS = CURSOR_NANOS + 1_000_000_000L;

    private static final long MAX_BUFFER_BYTES = 1 << 30;
    private static final long MAX_DAYS = 1_000_000;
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
        // Loops call this in every turn, so it must not box the default.
        Long override = overrides.get(setting);
        return override == null ? setting.standard : override;
    }

    /** How long shards' logs are kept. A grace that is shorter than a cursor's age is of no use to clients, and gets no margin. */
    public long shardLogNanos() {
        long grace = nanos(Setting.RESUME_GRACE_MS);
        return grace < CURSOR_AGE_NANOS ? grace : grace + CURSOR_AGE_NANOS;
    }

    /** How long the archive keeps the funds log and checkpoints, or zero. A replay of the oldest day begins before that day. */
    public long recordMicros() {
        long days = get(Setting.ARCHIVE_FUNDS_DAYS);
        if (get(Setting.ARCHIVE_FUNDS_LOG) != 0 || days > MAX_DAYS) {
            return Long.MAX_VALUE;
        }
        return days == 0 ? 0 : TimeUnit.DAYS.toMicros(days) + CHECKPOINT_MICROS;
    }

    public boolean hasArchiveRoom(long freeBytes) {
        return freeBytes / ARCHIVE_RESERVES >= get(Setting.DISK_RESERVE_BYTES);
    }

    /** A setting in milliseconds or microseconds, as nanoseconds. */
    public long nanos(Setting setting) {
        return get(setting) * (setting.name().endsWith("_MS") ? 1_000_000 : 1000);
    }
}
