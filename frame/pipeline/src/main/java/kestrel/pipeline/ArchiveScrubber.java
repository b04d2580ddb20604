package kestrel.pipeline;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Segments;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Reads an archive from its start in the background, and takes what is missing or damaged from the other copies. Without a
 * shared folder, this is how a new twin comes to hold the ledger from before its time.
 */
final class ArchiveScrubber {
    private static final int READ_BYTES = 256 * 1024;
    private static final long RETRY_NANOS = 1_000_000_000;
    /** An archive only grows, so passes are spaced to take at most a tenth of the time. */
    private static final int REST_PER_WORK = 9;

    private final Host host;
    private final Store<?> store;
    private final Archive archive;
    private final ArchiveGuard guard;
    private final Worker worker;
    private final Runnable onGap;
    private final Block block = new Block(0);
    private final Block fetched = new Block(0);
    private final long intervalNanos;
    private final long segmentBytes;

    /** How far the pass has verified. */
    private Cursor cursor = Cursor.START;
    /** The files as last listed. Only the worker uses it. */
    private @Nullable Segments files;

    private long verified;
    private int attempts;
    private boolean busy;
    private boolean gapNoted;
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
        segmentBytes = host.tuning().get(Setting.SEGMENT_BYTES);
    }

    boolean hasGap() {
        return gapNoted;
    }

    /** Whether the archive has a gap, or could not be reached when it was last tried. */
    boolean isLacking() {
        return gapNoted || unreachable;
    }

    /** How far the archive has been read back from its start, with no gap found since. */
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
        if (cursor.position() >= end) {
            finishPass(nowNanos);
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
                        urgent || suspected || gapNoted ? Long.MAX_VALUE : first ? end : 0));
            } else {
                verified = Math.min(verified, from.position());
                noteGap();
                fetch(gap, from);
            }
        });
        return Agent.IDLE;
    }

    private void finishPass(long nowNanos) {
        unreachable = false;
        if (gapNoted) {
            gapNoted = false;
            host.platform().note("the archive is whole again");
        }
        if (passStartedAt >= 0 && restUntil == 0) {
            restUntil = nowNanos + Math.max(intervalNanos, REST_PER_WORK * (nowNanos - passStartedAt));
        }
        passStartedAt = -1;
    }

    /**
     * What cannot be read from {@code first} on, if anything.
     *
     * @param end where the next file starts
     * @param enough how far a patch must reach to count. It hides the rest of a damaged file, so it must cover that.
     */
    private record Gap(Cursor first, long end, long enough) {}

    private Gap check(Cursor from, long end) {
        if (files == null || !files.readAfter(from, end, READ_BYTES, block)) {
            files = archive.segments();
            if (!files.readAfter(from, end, READ_BYTES, block)) {
                Long next = files.starts().higher(from.position());
                long fileEnd = archive.fileEnd(from.position());
                long gapEnd = Math.min(next == null ? Long.MAX_VALUE : next, Math.max(end, fileEnd));
                return new Gap(from, gapEnd, Math.max(from.position() + segmentBytes, fileEnd));
            }
        }
        guard.onRead();
        return new Gap(block.endCursor(), block.end(), block.end());
    }

    private void noteGap() {
        if (!gapNoted) {
            gapNoted = true;
            onGap.run();
            host.platform()
                    .note("the archive is damaged or missing at position " + cursor.position() + "; copying it from "
                            + store.peers()
                            + ". If that does not end, put the segment back from a backup. If all are missing, "
                            + guard.remedy());
        }
    }

    private void fetch(Gap gap, Cursor next) {
        List<String> peers = store.peers();
        if (peers.isEmpty()) {
            retryLater();
            return;
        }
        Encoder question = new Encoder().text(store.service()).varint(gap.end());
        next.write(question);
        host.mesh()
                .link(peers.get(attempts % peers.size()))
                .call(MessageType.READ_ARCHIVED, question, answer -> onAnswer(gap, answer));
    }

    private void onAnswer(Gap gap, @Nullable Decoder answer) {
        if (answer == null || !answer.hasRemaining()) {
            attempts++;
            retryLater();
            return;
        }
        Block entries = fetched.read(answer);
        boolean last = entries.end() >= gap.end() || entries.end() >= gap.enough();
        onWorker(
                () -> {
                    if (!guard.mayWrite(0)) {
                        throw new UncheckedIOException(new IOException("the archive's storage is away"));
                    }
                    archive.patch(gap.first(), entries);
                    if (last) {
                        archive.keep(gap.first());
                        files = null;
                    }
                    return entries.endCursor();
                },
                reached -> {
                    if (last) {
                        resume(0);
                    } else {
                        fetch(gap, reached);
                    }
                });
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
