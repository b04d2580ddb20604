package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveMender.Gap;
import kestrel.pipeline.ArchiveMender.Outcome;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/**
 * Reads an archive from its start in the background, and takes what is missing or damaged from the other copies. Without a
 * shared folder, this is how a new twin comes to hold the ledger from before its time. It passes over what no copy has, and
 * keeps asking for that.
 */
final class ArchiveScrubber {
    private static final int READ_BYTES = 256 * 1024;
    private static final long RETRY_NANOS = 1_000_000_000;
    /** An archive only grows, so passes are spaced to take at most a tenth of the time. */
    private static final int REST_PER_WORK = 9;

    private record Loss(Cursor first, Outcome.Lost lost) {}

    private final Host host;
    private final Store<?> store;
    private final Archive archive;
    private final ArchiveGuard guard;
    private final Worker worker;
    private final Runnable onGap;
    private final Block block = new Block(0);
    private final ArchiveMender mender;
    private final long intervalNanos;
    /** The gaps that no copy can fill, by their first positions. */
    private final TreeMap<Long, Loss> losses = new TreeMap<>();

    /** How far the pass has verified. */
    private Cursor cursor = Cursor.START;
    /** The files as last listed. Only the worker uses it. */
    private @Nullable Segments files;

    private long verified;
    private long lastRetried;
    private boolean busy;
    private boolean gapNoted;
    private boolean mending;
    private boolean unreachable;
    private boolean suspected;
    private boolean urgent;
    private long restUntil;
    private long dueAt;
    private long passStartedAt = -1;

    ArchiveScrubber(Host host, Store<?> store, Archive archive, ArchiveGuard guard, Worker worker, Runnable onGap) {
        this.host = host;
        this.store = store;
        this.archive = archive;
        this.guard = guard;
        this.worker = worker;
        this.onGap = onGap;
        intervalNanos = host.tuning().nanos(Setting.SCRUB_INTERVAL_MS);
        mender = new ArchiveMender(host, store, archive, guard, host.tuning().get(Setting.SEGMENT_BYTES));
    }

    boolean hasGap() {
        return gapNoted;
    }

    /** Whether the archive has a gap that another copy may fill, or could not be reached when it was last tried. */
    boolean isLacking() {
        return mending
                || unreachable
                || !losses.values().stream()
                        .allMatch(loss -> loss.lost().witnesses().containsAll(store.peers()));
    }

    /** How far the archive has been read back from its start, with no gap found since but those that no copy can fill. */
    long verified() {
        return verified;
    }

    void onReadBack(long start, long end) {
        verified = verified >= start ? Math.max(verified, end) : verified;
    }

    /** A read failed, so check the archive again soon. */
    void suspect() {
        suspected = true;
    }

    /** The same, unless the place is known to be lost. */
    void suspect(long position) {
        Map.Entry<Long, Loss> loss = losses.floorEntry(position);
        suspected |= loss == null || position >= loss.getValue().lost().next().position();
    }

    /** The archive should hold all that lies before {@code end}. */
    long step(long nowNanos, long end) {
        if (passStartedAt < 0 && (suspected || (restUntil > 0 && nowNanos >= restUntil))) {
            urgent = suspected;
            suspected = false;
            restUntil = 0;
            cursor = Cursor.START;
        }
        if (busy || nowNanos < dueAt) {
            return busy ? Agent.IDLE : dueAt;
        }
        Cursor origin = store.origin();
        if (origin == null) {
            return Agent.IDLE;
        }
        cursor = cursor.position() < origin.position() ? origin : cursor;
        verified = Math.max(verified, origin.position());
        for (Loss loss = losses.get(cursor.position()); loss != null; loss = losses.get(cursor.position())) {
            cursor = loss.lost().next();
            verified = Math.max(verified, cursor.position());
        }
        if (cursor.position() >= end) {
            finishPass(nowNanos);
            retryLoss(end);
            return Agent.IDLE;
        }
        passStartedAt = passStartedAt < 0 ? nowNanos : passStartedAt;
        busy = true;
        Cursor from = cursor;
        onWorker(() -> check(from, end), gap -> {
            if (gap.first().position() > from.position()) {
                cursor = gap.first();
                boolean first = cursor.position() > verified;
                verified = Math.max(verified, cursor.position());
                resume(host.bookScrub(
                        cursor.position() - from.position(),
                        urgent || suspected || mending ? Long.MAX_VALUE : first ? end : 0));
            } else {
                verified = Math.min(verified, from.position());
                noteGap();
                mender.mend(gap, Set.of(), outcome -> {
                    if (outcome instanceof Outcome.Lost lost) {
                        losses.put(from.position(), new Loss(from, lost));
                    }
                    resume(outcome instanceof Outcome.Failed ? host.platform().nanos() + RETRY_NANOS : 0);
                });
            }
        });
        return Agent.IDLE;
    }

    private void finishPass(long nowNanos) {
        unreachable = false;
        mending = false;
        if (gapNoted && losses.isEmpty()) {
            gapNoted = false;
            host.platform().note("the archive is whole again");
        }
        if (passStartedAt >= 0 && restUntil == 0) {
            restUntil = nowNanos + Math.max(intervalNanos, REST_PER_WORK * (nowNanos - passStartedAt));
        }
        passStartedAt = -1;
    }

    /** A file may have been put back, here or with another copy, and a new copy has yet to be asked. */
    private void retryLoss(long end) {
        if (losses.isEmpty()) {
            return;
        }
        Loss loss = Objects.requireNonNullElse(losses.higherEntry(lastRetried), losses.firstEntry())
                .getValue();
        lastRetried = loss.first().position();
        busy = true;
        onWorker(() -> check(loss.first(), end), gap -> {
            if (gap.first().equals(loss.first())) {
                mender.mend(gap, loss.lost().witnesses(), outcome -> onRetried(loss, outcome));
            } else {
                onRetried(loss, new Outcome.Mended());
            }
        });
    }

    private void onRetried(Loss loss, Outcome outcome) {
        long position = loss.first().position();
        if (outcome instanceof Outcome.Lost lost
                && lost.next().equals(loss.lost().next())) {
            losses.put(position, new Loss(loss.first(), lost));
        } else if (!(outcome instanceof Outcome.Failed)) {
            losses.remove(position);
            cursor = cursor.position() > position ? loss.first() : cursor;
            verified = Math.min(verified, position);
            mending = true;
        }
        retryLater();
    }

    /** The gap starts after {@code from} if entries can be read there. */
    private Gap check(Cursor from, long end) {
        if (files == null || !files.readAfter(from, end, READ_BYTES, block)) {
            files = archive.relisted();
            if (!files.readAfter(from, end, READ_BYTES, block)) {
                Long next = files.starts().higher(from.position());
                long fileEnd = archive.fileEnd(from.position());
                long gapEnd = Math.min(next == null ? Long.MAX_VALUE : next, Math.max(end, fileEnd));
                return new Gap(from, gapEnd, fileEnd);
            }
        }
        guard.onRead();
        return new Gap(block.endCursor(), block.end(), block.end());
    }

    private void noteGap() {
        if (!mending) {
            mending = true;
            gapNoted = true;
            onGap.run();
            host.platform()
                    .note("the archive is damaged or missing at position " + cursor.position() + "; copying it from "
                            + store.peers()
                            + ". If that does not end, put the segment back from a backup. If all are missing, "
                            + ArchiveVisits.REMEDY);
        }
    }

    /** An archive that cannot be reached is tried again later. The archiver tells the operator. */
    private <T> void onWorker(Supplier<T> task, Consumer<T> done) {
        worker.submit(
                () -> {
                    try {
                        return Optional.of(task.get());
                    } catch (UncheckedIOException _) {
                        return Optional.<T>empty();
                    }
                },
                result -> {
                    unreachable = result.isEmpty();
                    result.ifPresentOrElse(done, this::retryLater);
                });
    }

    private void retryLater() {
        resume(host.platform().nanos() + RETRY_NANOS);
    }

    private void resume(long atNanos) {
        busy = false;
        dueAt = atNanos;
    }
}
