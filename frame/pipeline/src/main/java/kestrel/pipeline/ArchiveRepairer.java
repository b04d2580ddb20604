package kestrel.pipeline;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.ArchiveWriter;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveReader.Gap;
import kestrel.pipeline.ArchiveReader.Start;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Fills one gap of an archive at a time from the other replicas, or learns that none of them has its entries. */
final class ArchiveRepairer {
    sealed interface Outcome {
        record Repaired() implements Outcome {}

        record Failed() implements Outcome {}

        /** No replica has anything more of the gap than this one, and one of them has what follows {@code next}. The inventories are of those that answer for it. */
        record Lost(Cursor next, Set<String> witnesses, List<Inventory> inventories) implements Outcome {}
    }

    private final Host host;
    private final Store<?> store;
    private final Archive archive;
    private final ArchiveGuard guard;
    private final Block block = new Block(0);
    private String helper = "";

    ArchiveRepairer(Host host, Store<?> store, Archive archive, ArchiveGuard guard) {
        this.host = host;
        this.store = store;
        this.archive = archive;
        this.guard = guard;
    }

    /** @param witnesses those who have said before that they lack it. Their word stands while they are silent. */
    void repair(Gap gap, Set<String> witnesses, Consumer<Outcome> done) {
        new Attempt(gap, witnesses, done).askAll();
    }

    /**
     * Finds the earliest place from which this replica or another has the log, or should. That is final once one other has said so, and none
     * that can be reached has yet to. A retired twin may never be able to say, so {@link RetiredRecords} asks it later.
     */
    void findStart(Cursor origin, Cursor own, Consumer<Start> done) {
        List<String> peers = store.peers();
        List<Cursor> starts = new ArrayList<>();
        int[] unanswered = {peers.size()};
        boolean[] isUnsure = {false};
        for (String peer : peers) {
            ask(peer, origin, Long.MAX_VALUE, answer -> {
                if (answer != null && answer.hasRemaining()) {
                    starts.add(startIn(answer, origin));
                } else {
                    isUnsure[0] |= answer != null && !store.isRetiredPeer(peer);
                }
                if (--unanswered[0] == 0) {
                    boolean isFinal = !starts.isEmpty() && !isUnsure[0];
                    // Last, since its chain is a guess if its header is damaged.
                    starts.add(own);
                    done.accept(new Start(Collections.min(starts, comparingLong(Cursor::position)), isFinal));
                }
            });
        }
    }

    /** Finds where one replica's record starts, or gives null if it does not say. */
    void askStart(String peer, Cursor origin, Consumer<@Nullable Cursor> done) {
        ask(
                peer,
                origin,
                Long.MAX_VALUE,
                answer -> done.accept(answer != null && answer.hasRemaining() ? startIn(answer, origin) : null));
    }

    private static Cursor startIn(Decoder answer, Cursor origin) {
        if (answer.u8() == ReplicaFileServer.BLOCK) {
            return origin;
        }
        Cursor next = Remains.read(answer).next();
        OwedGap owed = OwedGap.readIfAny(answer);
        return owed == null ? next : owed.first();
    }

    private void ask(String peer, Cursor from, long end, Consumer<@Nullable Decoder> answer) {
        Encoder question = new Encoder().text(store.service()).varint(end);
        from.write(question);
        host.mesh().link(peer).call(MessageType.READ_ARCHIVED, question, answer);
    }

    private final class Attempt {
        private final Gap gap;
        private final Set<String> witnesses;
        private final Consumer<Outcome> done;
        private final ArrayDeque<String> unasked = new ArrayDeque<>();
        private final List<Inventory> inventories = new ArrayList<>();
        /** How far the patch reaches. */
        private Cursor at;

        private @Nullable Cursor next;
        /** Only the worker uses it. */
        private @Nullable ArchiveWriter patch;

        Attempt(Gap gap, Set<String> witnesses, Consumer<Outcome> done) {
            this.gap = gap;
            this.witnesses = new HashSet<>(witnesses);
            this.done = done;
            at = gap.first();
        }

        void askAll() {
            unasked.clear();
            for (String peer : store.peers()) {
                if (peer.equals(helper)) {
                    unasked.addFirst(peer);
                } else {
                    unasked.addLast(peer);
                }
            }
            askNext();
        }

        private void askNext() {
            String peer = unasked.poll();
            if (peer == null) {
                giveUp();
                return;
            }
            ask(peer, at, gap.end(), answer -> onAnswer(peer, answer));
        }

        private void onAnswer(String peer, @Nullable Decoder answer) {
            if (answer == null || !answer.hasRemaining()) {
                askNext();
            } else if (answer.u8() == ReplicaFileServer.BLOCK) {
                helper = peer;
                block.read(answer);
                onWorker(() -> patch() ? true : null, _ -> goOn());
            } else {
                Remains theirs = Remains.read(answer);
                // What follows the damage in their file is not given up, although only a person could make use of it.
                if (theirs.fileEnd() <= Math.max(at.position(), gap.fileEnd())) {
                    witnesses.add(peer);
                    next = earlier(theirs.next());
                    OwedGap owed = OwedGap.readIfAny(answer);
                    if (owed != null && owed.first().position() < gap.end()) {
                        inventories.add(owed.inventory());
                    }
                } else {
                    witnesses.remove(peer);
                }
                askNext();
            }
        }

        private boolean patch() {
            if (!guard.mayWrite(0)) {
                return false;
            }
            patch = patch != null ? patch : archive.patch(gap.first(), store.segmentBytes());
            patch.add(block);
            return true;
        }

        /** The rest of a damaged file can be read again once the chain is known, and the others may lack some of it. */
        private void goOn() {
            at = block.endCursor();
            witnesses.clear();
            next = null;
            long enough = Math.max(gap.first().position() + store.segmentBytes(), gap.fileEnd());
            if (at.position() >= Math.min(gap.end(), enough)) {
                keep();
            } else if (at.position() >= gap.fileEnd()) {
                askAll();
            } else {
                Cursor from = at;
                onWorker(() -> archive.readAfter(from, gap.end(), ArchiveReader.READ_BYTES, block) && patch(), own -> {
                    if (own) {
                        goOn();
                    } else {
                        askAll();
                    }
                });
            }
        }

        private void keep() {
            onWorker(
                    () -> {
                        Objects.requireNonNull(patch).keep();
                        return new Outcome.Repaired();
                    },
                    done);
        }

        private void giveUp() {
            Log log = store.log();
            boolean begun = !at.equals(gap.first());
            if (log == null || !witnesses.containsAll(store.peers()) || (begun && at.position() < gap.fileEnd())) {
                done.accept(new Outcome.Failed());
            } else if (begun) {
                keep();
            } else {
                Segments own = log.segments();
                long position = at.position();
                onWorker(
                        () -> guard.mayWrite(0) ? Remains.after(position, archive.segments(), own) : null,
                        remains -> done.accept(new Outcome.Lost(earlier(remains.next()), witnesses, inventories)));
            }
        }

        private Cursor earlier(Cursor other) {
            return next == null || other.position() < next.position() ? other : next;
        }

        /** The attempt fails if the task gives null, or if the archive cannot be reached. */
        private <T> void onWorker(Supplier<@Nullable T> task, Consumer<? super T> then) {
            host.<T>tryArchive(task, result -> result.ifPresentOrElse(then, () -> done.accept(new Outcome.Failed())));
        }
    }
}
