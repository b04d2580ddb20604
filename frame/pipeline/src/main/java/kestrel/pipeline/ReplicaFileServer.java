package kestrel.pipeline;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Proof;
import kestrel.log.Segments;
import kestrel.log.Snapshots;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.stream.Source;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Gives other replicas, and tools, pieces of this process's logs and snapshots. An empty answer means "not here". */
final class ReplicaFileServer {
    static final int BLOCK = 1;
    static final int TRIMMED = 2;
    static final int LACKING = 3;
    private static final int PIECE_BYTES = 1 << 20;
    /** How long a snapshot waits for the question for its next piece, while newer ones take its place. */
    private static final long LEASE_NANOS = 10_000_000_000L;

    private final Host host;
    // Only the read worker fills it.
    private final Block block = new Block(0);

    // Large garbage stays until the heap is full, so every audit and backup would otherwise add to a process's memory.
    private final ArrayDeque<Encoder> unusedAnswers = new ArrayDeque<>();
    private final ArrayDeque<Block> unusedBlocks = new ArrayDeque<>();

    private ReplicaFileServer(Host host) {
        this.host = host;
    }

    static void serve(Host host, Mesh mesh) {
        ReplicaFileServer server = new ReplicaFileServer(host);
        mesh.onCall(MessageType.READ_BLOCK, server::readBlock);
        mesh.onCall(MessageType.ASK_START, server::tellStart);
        mesh.onCall(MessageType.READ_SNAPSHOT, server::readSnapshot);
        mesh.onCall(MessageType.READ_ARCHIVED, server::readArchived);
        mesh.onCall(MessageType.VERIFY, server::verify);
        mesh.onCall(MessageType.ASK_INVENTORY, server::tellInventory);
        mesh.onCall(MessageType.SIGN_ARCHIVE, (_, answer) -> server.signArchive(sign -> answer.accept(sign.write())));
    }

    private void readBlock(Decoder question, Consumer<Encoder> answer) {
        Source source = host.source(question.text());
        long position = question.varint();
        boolean toProve = question.hasRemaining() && question.flag();
        Log log = source == null ? null : source.store().log();
        // The asker would give up what lies before the start, which may be lost here and not trimmed.
        if (source == null || log == null || (position < log.start() && !log.knowsStart())) {
            answer.accept(new Encoder());
            return;
        }
        long start = log.start();
        long limit = Math.min(source.visible(), log.durable());
        int wanted = log.options().blockBytes();
        log.flush();
        answerFrom(
                host.readWorker,
                out -> readBlock(log.segments(), position, toProve, start, limit, wanted, out),
                out -> {
                    if (out.isEmpty()
                            && position < limit
                            && source.store().integrity().hasLog()) {
                        source.store().suspectDamage();
                    }
                    answer.accept(out);
                });
    }

    private void tellStart(Decoder question, Consumer<Encoder> answer) {
        Source source = host.source(question.text());
        Log log = source == null ? null : source.store().log();
        answer.accept(log == null ? new Encoder() : new Encoder().varint(log.heldFrom(question.varint())));
    }

    /** Entries in the wrong place have valid checksums, so they are proved for an asker that knows no chain to hold them to. */
    private void readBlock(
            Segments segments, long position, boolean toProve, long start, long limit, int wanted, Encoder out) {
        if (position < start) {
            Cursor first = segments.startCursor(start);
            if (first != null) {
                first.write(out.u8(TRIMMED));
            }
        } else if (position < limit && segments.read(position, limit, wanted, block) && !block.isEmpty()) {
            Cursor claimed = new Cursor(position, block.chainAt(position));
            block.write(position, block.end(), out.u8(BLOCK));
            if (toProve && segments.prove(claimed, limit, wanted, block) != Proof.GENUINE) {
                out.clear();
            }
        }
    }

    private void readArchived(Decoder question, Consumer<Encoder> answer) {
        Source source = host.source(question.text());
        long limit = question.varint();
        Cursor from = Cursor.read(question);
        if (source == null || from.position() >= source.store().settled()) {
            answer.accept(new Encoder());
            return;
        }
        Block entries = unusedBlocks.isEmpty() ? new Block(0) : unusedBlocks.pop();
        readForArchive(source.store(), from, limit, entries, found -> {
            Encoder out = newAnswer();
            if (found) {
                entries.write(from.position(), entries.end(), out.u8(BLOCK));
                send(out, answer);
            } else {
                tellIfLacking(source.store(), from, out, answer);
            }
            unusedBlocks.push(entries);
        });
    }

    private void tellIfLacking(Store<?> store, Cursor from, Encoder out, Consumer<Encoder> answer) {
        Log log = store.log();
        Consumer<ArchiveAccess.@Nullable Lack> tell = lack -> {
            if (lack != null) {
                lack.write(out.u8(LACKING));
            }
            send(out, answer);
        };
        if (log == null || store.archiver == null || !store.integrity().hasLog() || from.position() >= log.start()) {
            tell.accept(null);
        } else {
            store.archiver.access.lookPast(from, log, tell);
        }
    }

    private void tellInventory(Decoder question, Consumer<Encoder> answer) {
        Source source = host.source(question.text());
        Archiver archiver = source == null ? null : source.store().archiver;
        answer.accept(archiver == null ? new Encoder() : archiver.inventory().write(new Encoder()));
    }

    /** No cache takes these entries, so a small one is no reason for small blocks, each of which costs a round trip. */
    private static void readForArchive(Store<?> store, Cursor from, long limit, Block into, Consumer<Boolean> done) {
        Log log = Objects.requireNonNull(store.log());
        if (store.archiver == null || from.position() < log.start()) {
            store.read(from, limit, ArchiveReader.READ_BYTES, into, done);
            return;
        }
        // If the storage is away on both, the other would take an empty folder for it, and fill that from this log.
        store.archiver.access.isThere(there -> {
            if (there && log.equals(store.log())) {
                store.read(from, limit, ArchiveReader.READ_BYTES, into, done);
            } else {
                done.accept(false);
            }
        });
    }

    /** The question names a snapshot by number, or by zero for the newest. */
    private void readSnapshot(Decoder question, Consumer<Encoder> answer) {
        Source source = host.source(question.text());
        long number = question.varint();
        long offset = question.varint();
        long least = question.hasRemaining() ? question.varint() : 0;
        if (source != null && source.store().awaitsSnapshotFrom(least)) {
            answer.accept(new Encoder());
            return;
        }
        Snapshots snapshots = source == null ? null : source.store().snapshots();
        Optional<Snapshots.Kept> wanted = snapshots == null
                ? Optional.empty()
                : snapshots.lend(number, host.platform().nanos() + LEASE_NANOS);
        if (snapshots == null || wanted.isEmpty()) {
            answer.accept(new Encoder());
        } else {
            // The snapshot worker is the one that deletes these files.
            answerFrom(host.snapshotWorker, out -> readPiece(snapshots, wanted.get(), offset, out), answer);
        }
    }

    static void readPiece(Snapshots snapshots, Snapshots.Kept kept, long offset, Encoder out) {
        String path = snapshots.path(kept.number());
        if (snapshots.folder().disk().exists(path)) {
            try (DiskFile file = snapshots.folder().disk().open(path)) {
                kept.header().write(out.varint(kept.number()));
                int length = Math.clamp(file.size() - offset, 0, PIECE_BYTES);
                int at = out.reserve(length);
                out.rewind(at + file.read(offset, out.array(), at, length));
            }
        }
    }

    private void answerFrom(Worker worker, Consumer<Encoder> fill, Consumer<Encoder> answer) {
        Encoder out = newAnswer();
        worker.submit(() -> fill.accept(out), () -> send(out, answer));
    }

    private Encoder newAnswer() {
        return unusedAnswers.isEmpty() ? new Encoder() : unusedAnswers.pop();
    }

    private void send(Encoder out, Consumer<Encoder> answer) {
        answer.accept(out);
        unusedAnswers.push(out.clear());
    }

    private void signArchive(Consumer<ArchiveSign> answer) {
        if (host.archiveVisits.isBucket()) {
            answer.accept(new ArchiveSign(true, 0));
            return;
        }
        long nowMicros = host.platform().wallMicros();
        Consumer<Long> tell = host.archiveWatch.unlessHung(0L, number -> answer.accept(new ArchiveSign(false, number)));
        host.tryArchive(() -> host.archiveVisits.sign(nowMicros), number -> tell.accept(number.orElse(0L)));
    }

    /** Checks every file of a service now, and answers with what is wrong with its own files, and with its archive. */
    private void verify(Decoder question, Consumer<Encoder> answer) {
        String service = question.text();
        Source source = host.source(service);
        if (source == null) {
            answer.accept(new Encoder().text(service + " does not run here").text(""));
            return;
        }
        Store<?> store = source.store();
        store.verify(damage -> store.verifyArchive(host.archiveWatch.unlessHung(
                Damage.UNREACHABLE,
                gap -> answer.accept(new Encoder().text(damage).text(gap)))));
    }
}
