package kestrel.pipeline.health;

import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * How a process stands against its disk budget and its device.
 *
 * @param graceBytes the part of what it holds that gives way once it has used its share, and so stops no order
 * @param nextSnapshotBytes what it holds more while it writes its largest snapshot
 * @param archivedBytes the size of its archive if that has run out of room, since it may be on the same device
 */
public record DiskUse(
        long heldBytes,
        long graceBytes,
        long nextSnapshotBytes,
        long archivedBytes,
        long freeBytes,
        long capacityBytes,
        Tuning tuning) {
    public static final long AMPLE = Long.MAX_VALUE;

    /** Its share is three quarters of the budget, or less if its next snapshot needs more than the rest. */
    public static boolean isPastItsShare(long bytes, long nextSnapshotBytes, Tuning tuning) {
        long sixteenth = tuning.get(Setting.DISK_BUDGET_BYTES) / 16;
        return bytes + Math.max(4 * sixteenth, nextSnapshotBytes) > 16 * sixteenth;
    }

    public boolean isDeviceLow() {
        return freeBytes < tuning.get(Setting.DISK_RESERVE_BYTES);
    }

    /** Whether no more orders may be added to its logs. */
    public boolean isShort() {
        return isPastItsShare(heldBytes - graceBytes, nextSnapshotBytes, tuning) || fillsDevice();
    }

    /**
     * {@link #AMPLE} until refusals have gone on for a while, and then what they may still take. The rest is for cancels. The device
     * counts whoever has filled it.
     *
     * @param logBytes a short log is not what fills the budget, and a quota would keep FIX sessions from letting go of what does
     */
    public long roomForRefusals(long logBytes) {
        long reserve = tuning.get(Setting.DISK_RESERVE_BYTES);
        long inBudget = isShort() && logBytes >= heldBytes / 4 ? sixteenths(15) - heldBytes - nextSnapshotBytes : AMPLE;
        long onDevice = isDeviceLow() ? freeBytes - reserve / 4 : AMPLE;
        boolean scarce = inBudget < sixteenths(2) || onDevice < reserve / 2;
        return scarce ? Math.max(0, Math.min(inBudget, onDevice)) : AMPLE;
    }

    /** A device is filled by whoever holds most of it. */
    private boolean fillsDevice() {
        return isDeviceLow() && heldBytes + archivedBytes > (capacityBytes - freeBytes) / 2;
    }

    private long sixteenths(int count) {
        return tuning.get(Setting.DISK_BUDGET_BYTES) / 16 * count;
    }
}
