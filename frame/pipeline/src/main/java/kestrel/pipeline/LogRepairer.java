package kestrel.pipeline;

import java.util.List;
import java.util.function.Consumer;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Gets the entries that a log cannot read: from another replica, from this one's tail copy or archive, or from upstream. It
 * gives them up only once nobody needs them.
 */
final class LogRepairer {
    /** Links open and copies start within this time, and copying costs less than a replay. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final long REGENERATE_AGAIN_NANOS = 5_000_000_000L;

    private final Host host;
    private final Store<?> store;
    private final Log log;
    private final Consumer<Boolean> done;
    private final Block block = new Block(0);

    private long position = -1;
    private @Nullable Cursor known;
    private long stuckSince;
    private long lookAtHomeAt;
    private int attempts;
    private long peerStart;

    private @Nullable Regeneration regeneration;
    private boolean loading;
    private boolean regenerationFailed;
    private long regenerateAt;

    /** {@code done} ends each {@link #repair}, with true if the log has changed. */
    LogRepairer(Host host, Store<?> store, Log log, Consumer<Boolean> done) {
        this.host = host;
        this.store = store;
        this.log = log;
        this.done = done;
    }

    /** Where another replica said its log starts, when asked for damaged entries before that; otherwise zero. */
    long peerStart() {
        return peerStart;
    }

    /** Whether upstream has turned out not to have the input of the entries that are wanted. */
    boolean cannotRegenerate() {
        return regenerationFailed;
    }

    /** {@code verified} is the cursor at the position, if the entries before it have given that. */
    void repair(long at, @Nullable Cursor verified) {
        if (at != position) {
            stuckSince = host.platform().nanos();
            lookAtHomeAt = 0;
        }
        position = at;
        known = verified;
        if (regeneration != null && regeneration.isPast(position)) {
            stopRegenerating();
        }
        List<String> peers = store.peers();
        if (regeneration != null && regeneration.read(position, block) && follows()) {
            host.platform().reached(RarePath.HOLE_REGENERATED);
            repair();
        } else if (peers.isEmpty()) {
            doWithoutPeers();
        } else {
            Encoder question = new Encoder().text(store.service()).varint(position);
            host.mesh()
                    .link(peers.get(attempts % peers.size()))
                    .call(MessageType.READ_BLOCK, question.flag(known == null), this::onAnswer);
        }
    }

    /** Returns true if it could do more at once. */
    boolean step(long nowNanos) {
        if (regeneration != null && regeneration.hasFailed()) {
            stopRegenerating();
            regenerationFailed = true;
            regenerateAt = nowNanos + REGENERATE_AGAIN_NANOS;
        }
        return regeneration != null && regeneration.step(nowNanos);
    }

    /** The log is whole, or closed. */
    void rest() {
        stopRegenerating();
        position = -1;
        peerStart = 0;
        regenerationFailed = false;
    }

    private void onAnswer(@Nullable Decoder answer) {
        if (isClosed()) {
            fail();
        } else if (answer == null || !answer.hasRemaining()) {
            doWithoutPeers();
        } else if (answer.u8() == ReplicaFileServer.TRIMMED) {
            onTrimmed(Cursor.read(answer));
        } else {
            block.read(answer);
            repairOr(true, this::doWithoutPeers);
        }
    }

    /** The other replica trimmed by every consumer's pin. But what it archived, this replica may have to archive too. */
    private void onTrimmed(Cursor theirStart) {
        peerStart = theirStart.position();
        if (peerStart > store.newestSnapshotEnd() || !log.sealBefore(peerStart)) {
            doWithoutPeers();
            return;
        }
        Consumer<Boolean> skip = safe -> {
            if (safe && !isClosed() && peerStart <= log.segments().starts().last()) {
                log.skipTo(theirStart, () -> done.accept(true));
            } else {
                fail();
            }
        };
        if (store.archiver == null) {
            skip.accept(true);
        } else {
            store.archiver.access.rescue(log, store.archiver.unneededBefore(), peerStart, skip);
        }
    }

    private void doWithoutPeers() {
        long nowNanos = host.platform().nanos();
        if (nowNanos < lookAtHomeAt) {
            doWithoutCopies();
            return;
        }
        lookAtHomeAt = nowNanos + PATIENCE_NANOS;
        long at = position;
        Consumer<Boolean> use = found -> repairOr(found, this::doWithoutCopies);
        host.snapshotWorker.submit(() -> store.tail.read(at, block), found -> {
            // A new replica's log is one hole from zero on, which is not to be filled with the whole archive.
            boolean isNew = at == 0 && log.missingBytes() > 2L * log.options().segmentBytes();
            if (found || store.archiver == null || isNew) {
                use.accept(found);
            } else {
                store.archiver.access.readAt(at, log, block, use);
            }
        });
    }

    private void doWithoutCopies() {
        long nowNanos = host.platform().nanos();
        if (nowNanos - stuckSince >= PATIENCE_NANOS) {
            if (skipUnneeded()) {
                return;
            }
            if (regeneration == null && !loading && nowNanos >= regenerateAt) {
                startRegenerating();
            }
        }
        log.repairHeader(position, known, this::fail);
    }

    /** Trimming would do this too, but a quiet log never gets to the end of its segment. */
    private boolean skipUnneeded() {
        long unneeded = store.unneededBefore(log, position);
        if (unneeded == log.end()) {
            log.sealBefore(unneeded);
        }
        Long segment = log.segments().starts().floor(unneeded);
        if (segment == null || segment <= position) {
            return false;
        }
        log.skipTo(new Cursor(segment, 0), () -> done.accept(true));
        return true;
    }

    private void startRegenerating() {
        loading = true;
        store.regenerate(position, started -> {
            loading = false;
            regeneration = started;
            if (isClosed() || position < 0) {
                stopRegenerating();
            }
        });
    }

    private void stopRegenerating() {
        if (regeneration != null) {
            regeneration.close();
            regeneration = null;
        }
    }

    /** With no chain to compare, another replica has been asked to prove its block. */
    private boolean follows() {
        return known == null || block.chainAt(position) == known.chain();
    }

    /** The log may have been closed while the block was read, and the position is then forgotten. */
    private void repairOr(boolean found, Runnable otherwise) {
        if (isClosed()) {
            fail();
        } else if (found && follows()) {
            repair();
        } else {
            otherwise.run();
        }
    }

    private void repair() {
        host.platform().reached(RarePath.LOG_REPAIRED);
        log.repair(block, store.settled(), () -> done.accept(true));
    }

    private void fail() {
        attempts++;
        done.accept(false);
    }

    private boolean isClosed() {
        return !log.equals(store.log());
    }
}
