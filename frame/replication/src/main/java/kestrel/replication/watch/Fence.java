package kestrel.replication.watch;

import java.io.UncheckedIOException;
import java.util.OptionalLong;
import kestrel.log.EndNotices;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Disk;
import kestrel.platform.Platform;

/**
 * Stops a funds member for good once its venue has been restored and opened elsewhere. It looks for {@link EndNotices} in the
 * archive all the time, keeps one that it finds, and tells the other members, whose way to the archive may be cut.
 *
 * <p>A member that has just started, or was paused, may have missed a notice. So it takes no part until it has looked again, or
 * has found the archive to be away. An archive that is away must not stop trading, and so fences nothing meanwhile.
 */
public final class Fence {
    private static final long LOOK_GAP_NANOS = 2_000_000_000L;
    /** A look that has taken this long may hang, so the next begins beside it. */
    private static final long STALL_NANOS = 1_000_000_000L;

    private static final long PAUSE_NANOS = 2_000_000_000L;

    /** A member that reaches its archive has stopped this long after a notice was posted. It allows as long again for a look. */
    public static final long STOPS_WITHIN_NANOS = 2 * LOOK_GAP_NANOS + PAUSE_NANOS;

    // The archive is away once it has been silent for this long while the process ran, or has failed this often in a
    // row.
    private static final long SILENCE_NANOS = 10_000_000_000L;
    private static final int FAILURES = 3;
    private static final long RETRY_NANOS = 50_000_000;

    private record Look(boolean answered, OptionalLong successor) {}

    private final Mesh mesh;
    private final Platform platform;
    private final Disk archiveDisk;
    private final EndNotices archive;
    private final EndNotices kept;
    private final long history;
    private final Lookouts lookouts;

    private OptionalLong successor;
    private boolean mayHaveMissed = true;
    private long pauses;
    private long looks;
    private long lookAt;
    private long tellAt;
    private long silentNanos;
    private int failures;
    private long steppedAt;
    private long steppedAtMicros;

    /** @param history the one that the cluster file names */
    public Fence(Host host, Disk archiveDisk, long history) {
        mesh = host.mesh();
        platform = host.platform();
        this.history = history;
        this.archiveDisk = archiveDisk;
        archive = new EndNotices(archiveDisk);
        kept = new EndNotices(host.folder("").disk());
        lookouts = new Lookouts(platform, "fence");
        successor = kept.after(history);
        steppedAt = platform.nanos();
        steppedAtMicros = platform.wallMicros();
        mesh.on(MessageType.HISTORY_ENDED, (_, message) -> end(message.varint()));
    }

    /** Whether the member may take part in this turn. Call it several times a second. */
    public boolean admits(long nowNanos) {
        noticePause(nowNanos);
        if (hasEnded()) {
            tellOthers(nowNanos);
            return false;
        }
        if (lookouts.hasRoom() && nowNanos >= lookAt) {
            lookAt = nowNanos + STALL_NANOS;
            long number = ++looks;
            long pausesBefore = pauses;
            lookouts.submit(this::look, look -> onLook(look, pauses == pausesBefore, number == looks));
        }
        mayHaveMissed &= silentNanos < SILENCE_NANOS;
        return !mayHaveMissed;
    }

    /** Where it looks. */
    public Disk archiveDisk() {
        return archiveDisk;
    }

    public boolean hasEnded() {
        return successor.isPresent();
    }

    /** For a member that {@link #hasEnded}. */
    public String describe() {
        return "the venue was restored and has opened elsewhere, as history " + successor.orElseThrow()
                + ", so this cluster confirms nothing more. Stop it for good. If that was only a drill, see the runbooks";
    }

    /** The monotonic clock may stand still while a machine is suspended, and the wall clock then leaps. */
    private void noticePause(long nowNanos) {
        long micros = platform.wallMicros();
        if (Math.max(nowNanos - steppedAt, (micros - steppedAtMicros) * 1000) > PAUSE_NANOS) {
            mayHaveMissed = true;
            pauses++;
            failures = 0;
            lookAt = nowNanos;
        } else {
            silentNanos += lookouts.isIdle() ? 0 : nowNanos - steppedAt;
        }
        steppedAt = nowNanos;
        steppedAtMicros = micros;
    }

    private Look look() {
        try {
            return new Look(true, archive.afreshAfter(history));
        } catch (UncheckedIOException _) {
            return new Look(false, glance());
        }
    }

    /** Storage that is full, or mounted only for reading, cannot be listed afresh, but may still show a notice. */
    private OptionalLong glance() {
        try {
            return archiveDisk.canChangeFiles() ? archive.after(history) : OptionalLong.empty();
        } catch (UncheckedIOException _) {
            return OptionalLong.empty();
        }
    }

    private void onLook(Look look, boolean beganAfterLastPause, boolean isLatest) {
        look.successor.ifPresent(this::end);
        silentNanos = look.answered ? 0 : silentNanos;
        if (beganAfterLastPause) {
            failures = look.answered ? 0 : Math.min(FAILURES, failures + 1);
            mayHaveMissed &= !look.answered && failures < FAILURES;
            if (isLatest) {
                lookAt = platform.nanos() + (mayHaveMissed ? RETRY_NANOS : LOOK_GAP_NANOS);
            }
        }
    }

    private void end(long laterHistory) {
        if (!hasEnded()) {
            successor = OptionalLong.of(laterHistory);
            kept.post(laterHistory);
            platform.note(describe());
        }
    }

    private void tellOthers(long nowNanos) {
        if (nowNanos < tellAt) {
            return;
        }
        tellAt = nowNanos + RETRY_NANOS;
        for (ProcessSpec other : mesh.spec().processes()) {
            if (other.role() == Role.FUNDS && !other.name().equals(mesh.self())) {
                Link link = mesh.link(other.name());
                link.begin(MessageType.HISTORY_ENDED).varint(successor.orElseThrow());
                link.send();
            }
        }
    }
}
