package kestrel.pipeline;

import java.util.Optional;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log from its start in the background and verifies its checksums, so that damage and holes are found and
 * repaired while another replica still has the entries.
 */
final class Scrubber {
    private static final long YIELD_NANOS = 5_000_000_000L;
    private static final long LIST_NANOS = 1_000_000_000;
    private static final long RETRY_NANOS = 100_000_000;

    private final Host host;
    private final Store<?> store;
    private final Log log;
    private final long intervalNanos;
    private final LogRepairer repairer;
    private final StartInquiry inquiry;

    /** Until then, a service that is catching up has the disk to itself. */
    private final long yieldsUntil;

    private boolean inPass;
    private boolean busy;
    private boolean whole;
    private boolean passAgain;
    private boolean urgent;
    private boolean damageNoted;
    private long dueAt;
    private long listAt;
    private long passEnd;
    /** How far the pass has verified, or null at the log's start. */
    private @Nullable Cursor cursor;

    Scrubber(Host host, Store<?> store, Log log) {
        this.host = host;
        this.store = store;
        this.log = log;
        repairer = new LogRepairer(
                host,
                store,
                log,
                changed -> resume(changed ? 0 : host.platform().nanos() + RETRY_NANOS));
        inquiry = new StartInquiry(host, store, log);
        intervalNanos = host.tuning().nanos(Setting.SCRUB_INTERVAL_MS);
        yieldsUntil = host.platform().nanos() + Math.min(YIELD_NANOS, intervalNanos);
    }

    /** Whether a pass has finished since the log was opened, and no damage has been found since. */
    boolean isVerified() {
        return whole && log.knowsStart();
    }

    boolean hasHole() {
        return damageNoted || log.missingBytes() > 0;
    }

    /** Whether damage before a position may yet be found, or repaired by a replay from a snapshot before that. */
    boolean mayRegenerateBefore(long position) {
        return !whole && !repairer.cannotRegenerate() && (cursor == null || cursor.position() < position);
    }

    void close() {
        repairer.rest();
    }

    /** Where another replica said its log starts, when asked for damaged entries before that; otherwise zero. */
    long peerStart() {
        return repairer.peerStart();
    }

    /** A read failed, so check the log soon. */
    void suspect() {
        passAgain = true;
    }

    long step(long nowNanos) {
        boolean more = repairer.step(nowNanos);
        if (nowNanos >= listAt) {
            listAt = Agent.IDLE;
            host.upkeepWorker.submit(log.segments()::lastDeleted, this::onListed);
        }
        if (!busy && !log.knowsStart()) {
            inquiry.step(nowNanos).ifPresent(this::onStartFound);
        }
        long due = busy ? Agent.IDLE : checkNext(nowNanos);
        return more ? nowNanos : due;
    }

    /** Writes and syncs to a deleted file succeed, so a log would go on counting as a copy of what it appends. */
    private void onListed(long deleted) {
        listAt = host.platform().nanos() + LIST_NANOS;
        if (deleted < log.start() || !log.equals(store.log())) {
            return;
        }
        if (deleted == log.segments().starts().last()) {
            throw new IllegalStateException("the " + store.service() + " log was damaged: "
                    + log.segments().path(deleted) + " has been deleted while in use; start the process again");
        }
        suspect();
    }

    private long checkNext(long nowNanos) {
        if (nowNanos < dueAt && (inPass || !passAgain)) {
            return dueAt;
        }
        if (!inPass && !passAgain && nowNanos < yieldsUntil && store.schedule.awaitsLive()) {
            return Agent.IDLE;
        }
        if (!inPass) {
            inPass = true;
            urgent = passAgain;
            passAgain = false;
            passEnd = store.settled();
            cursor = null;
        }
        if (cursor != null && cursor.position() < log.start()) {
            cursor = null;
        }
        long position = cursor == null ? log.start() : cursor.position();
        if (position >= passEnd) {
            finishPass(nowNanos);
            return passAgain ? nowNanos : dueAt;
        }
        busy = true;
        Cursor known = position == 0 ? Cursor.START : cursor;
        long limit = passEnd;
        host.readWorker.submit(() -> check(known, position, limit), reached -> onChecked(known, position, reached));
        return Agent.IDLE;
    }

    private void finishPass(long nowNanos) {
        if (whole) {
            store.verifySnapshots();
            log.repairIfEmpty();
        }
        store.copyTailIfQuiet(log);
        if (damageNoted) {
            host.platform().note("the " + store.service() + " log is whole again");
        }
        damageNoted = false;
        inPass = false;
        repairer.rest();
        whole = true;
        // Processes that started together should not all check together.
        dueAt = nowNanos + intervalNanos - host.platform().random().nextLong(intervalNanos / 2);
    }

    private Optional<Cursor> check(@Nullable Cursor known, long position, long limit) {
        Cursor from = known != null ? known : log.segments().startCursor(position);
        Block block = host.scrubBlock();
        return from != null
                        && log.segments().readAfter(from, limit, log.options().blockBytes(), block)
                ? Optional.of(block.endCursor())
                : Optional.empty();
    }

    private void onChecked(@Nullable Cursor known, long position, Optional<Cursor> reached) {
        if (reached.isPresent()) {
            cursor = reached.get();
            resume(host.bookScrub(
                    cursor.position() - position,
                    urgent || passAgain || !whole ? Math.max(1, passEnd - log.start()) : 0));
        } else if (position < log.start() || !log.equals(store.log())) {
            resume(0);
        } else {
            whole = false;
            if (!damageNoted) {
                damageNoted = true;
                host.platform()
                        .note("the " + store.service() + " log is damaged or missing at position " + position
                                + "; repairing it from " + store.peers()
                                + ". Keep them running until it is whole, and check this disk");
            }
            repairer.repair(position, known);
        }
    }

    private void onStartFound(long start) {
        if (start < log.start()) {
            inPass = false;
            whole = false;
            dueAt = 0;
            damageNoted = true;
            host.platform()
                    .note("the " + store.service() + " log starts later here than on another copy, and may have lost"
                            + " files; copying it from position " + start);
        }
        busy = true;
        log.learnStart(start, () -> busy = false);
    }

    private void resume(long atNanos) {
        busy = false;
        dueAt = atNanos;
    }
}
