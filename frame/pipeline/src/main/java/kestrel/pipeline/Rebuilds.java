package kestrel.pipeline;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import kestrel.log.Cursor;
import kestrel.log.Snapshots;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.stream.Source;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A process's part in rebuilding a lane whose twins are both lost. A tool gives each twin an old snapshot, and has funds serve the
 * lane from its archive meanwhile. The twin then replays as after any restart.
 */
public final class Rebuilds {
    /** By the tools that ask. Otherwise a lane that funds has left behind takes its twin's snapshot, which is far quicker. */
    private final Map<Link, List<Integer>> lanes = new HashMap<>();

    Rebuilds(Mesh mesh, Function<String, @Nullable Source> sources) {
        mesh.on(MessageType.SERVE_ARCHIVE, (from, message) -> lanes.put(from, message.list(Decoder::count)));
        mesh.onLinkChange(lanes::remove);
        mesh.on(MessageType.OFFER_SNAPSHOT, (from, message) -> {
            Source twin = sources.apply(message.text());
            if (twin != null && twin.takesOffers()) {
                Archiver archiver = twin.store().archiver;
                if (archiver != null && message.hasRemaining()) {
                    archiver.answerFor(Inventory.read(message));
                }
                twin.store().fetcher.onOffer(from);
            }
        });
    }

    boolean servesArchive(int lane) {
        return lanes.values().stream().anyMatch(asked -> asked.contains(lane));
    }

    /** For the tool: whether an answer to {@link MessageType#READ_ARCHIVED} has what it asked for. */
    public static boolean hasEntries(Decoder answer) {
        return answer.hasRemaining() && answer.u8() == ReplicaFileServer.BLOCK;
    }

    /** For a tool: where the log starts, if an answer to {@link MessageType#READ_BLOCK} says that it has been trimmed. */
    public static @Nullable Cursor trimmedTo(Decoder answer) {
        return answer.hasRemaining() && answer.u8() == ReplicaFileServer.TRIMMED ? Cursor.read(answer) : null;
    }

    /** For a tool: where the log goes on, if an answer to {@link MessageType#READ_ARCHIVED} says that the replica lacks the entries. */
    public static @Nullable Cursor lackingUpTo(Decoder answer) {
        return answer.hasRemaining() && answer.u8() == ReplicaFileServer.LACKING
                ? Remains.read(answer).next()
                : null;
    }

    /** For the tool: gives a twin that asks the snapshot which it was offered. */
    public static void serveSnapshots(Mesh mesh, Function<String, @Nullable Snapshots> offered) {
        mesh.onCall(MessageType.READ_SNAPSHOT, (question, answer) -> {
            Snapshots files = offered.apply(question.text());
            var _ = question.varint();
            Encoder out = new Encoder();
            if (files != null) {
                ReplicaFileServer.readPiece(files, files.kept().getLast(), question.varint(), out);
            }
            answer.accept(out);
        });
    }
}
