package kestrel.replication;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The processes that a funds member has fed. No other can have worked out results from its log, whatever the placement says.
 * Each is asked on the link that fed it, so one that has restarted cannot answer for its earlier self.
 */
public final class LaneReaders {
    /**
     * Every result so far lies before its shard's end, or has a stamp up to {@code lostStamp}.
     *
     * @param ends by shard, where those left out are zero
     */
    public record Bound(long lostStamp, List<Long> ends) {
        static final Bound UNKNOWN = new Bound(Long.MAX_VALUE, List.of());

        static Bound read(Decoder in) {
            return new Bound(in.i64(), in.list(Decoder::varint));
        }

        public Encoder write() {
            Encoder out = new Encoder().i64(lostStamp);
            out.list(ends, (end, to) -> to.varint(end));
            return out;
        }

        long end(int shard) {
            return shard < ends.size() ? ends.get(shard) : 0;
        }

        Bound and(Bound other) {
            return new Bound(
                    Math.max(lostStamp, other.lostStamp),
                    IntStream.range(0, Math.max(ends.size(), other.ends.size()))
                            .mapToObj(shard -> Math.max(end(shard), other.end(shard)))
                            .toList());
        }
    }

    private final Set<Link> readers = new LinkedHashSet<>();
    private long shownStamp;
    private long lostStamp;

    LaneReaders(Mesh mesh) {
        mesh.onLinkChange(link -> lostStamp = readers.remove(link) ? shownStamp : lostStamp);
        mesh.onCall(MessageType.ASK_RESULTS_END, (_, answer) -> ask(bound -> answer.accept(bound.write())));
    }

    /** Asks each link, and gives what their answers bound together. */
    static void ask(List<Link> links, Bound own, Consumer<Bound> answer) {
        List<Bound> answers = new ArrayList<>();
        Consumer<Bound> gather = bound -> {
            answers.add(bound);
            if (answers.size() > links.size()) {
                answer.accept(answers.stream().reduce(own, Bound::and));
            }
        };
        gather.accept(own);
        for (Link link : links) {
            link.call(
                    MessageType.ASK_RESULTS_END,
                    new Encoder(0),
                    reply -> gather.accept(reply == null ? Bound.UNKNOWN : Bound.read(reply)));
        }
    }

    /** Call it whenever readers may have been sent the log up to this watermark. */
    void onShown(long watermark) {
        shownStamp = Math.max(shownStamp, watermark);
    }

    /** The answer waits for a reader that is paused. */
    void ask(Consumer<Bound> answer) {
        ask(List.copyOf(readers), new Bound(lostStamp, List.of()), answer);
    }

    void add(Link reader) {
        // An audit works results out too, but tells no client.
        if (!reader.isFromTool()) {
            readers.add(reader);
        }
    }
}
