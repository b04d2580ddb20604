package kestrel.pipeline.mesh;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * For each funds member, a bound on the part of its log that this process has been told anything of. If two members lose their
 * logs, the bounds of all processes show whether the third holds all that anyone has acted on. See journal/healing.md.
 */
public final class HighWater {
    /** What a member says of its own log. */
    public enum Holding {
        /** It has restarted, and may lack what it had. */
        UNSURE,
        /** It has recovered, so it holds every commit that rests on it. */
        ALL_IT_SYNCED,
        LOST
    }

    /**
     * One member's bound.
     *
     * @param vouched whether the member has given its log's end while it held all that it had synced
     * @param lost whether the open connection is to a run that has lost its log, so that no earlier run can be heard any more
     */
    public record Mark(long term, long position, boolean vouched, boolean lost) {}

    /**
     * A process's answer to a roll call.
     *
     * @param marks for each member of one group
     * @param enrolled the processes that the log has added or moved
     * @param copied whether a standby site or a new partition copies the log, and so may hold more of it
     */
    public record Report(List<Mark> marks, boolean knowsVenue, List<String> enrolled, boolean copied) {
        Encoder write(Encoder out) {
            return out.list(
                            marks,
                            (mark, item) -> item.varint(mark.term)
                                    .varint(mark.position)
                                    .flag(mark.vouched)
                                    .flag(mark.lost))
                    .flag(knowsVenue)
                    .list(enrolled, (name, item) -> item.text(name))
                    .flag(copied);
        }

        public static Report read(Decoder in) {
            return new Report(
                    in.list(item -> new Mark(item.varint(), item.varint(), item.flag(), item.flag())),
                    in.flag(),
                    in.list(Decoder::text),
                    in.flag());
        }
    }

    /** What has come from one process. */
    public static final class Gauge {
        private long term;
        private long position;
        private boolean vouched;
        private int lostInGeneration = -1;

        public void raiseTo(long told) {
            position = Math.max(position, told);
        }
    }

    private final Mesh mesh;
    private final Map<String, Gauge> gauges = new HashMap<>();
    private Supplier<@Nullable Venue> venues = () -> null;

    HighWater(Mesh mesh) {
        this.mesh = mesh;
        mesh.on(MessageType.HIGH_WATER, this::onWord);
        mesh.onCall(
                MessageType.ASK_HIGH_WATER,
                (question, answer) ->
                        answer.accept(report(question.list(Decoder::text)).write(new Encoder())));
    }

    /** For a member, ahead of anything that rests on its log up to here. A stream needs none, since it carries its tip. */
    public static void tell(Link to, long position) {
        to.begin(MessageType.HIGH_WATER).varint(position);
        to.send();
    }

    /** For a member, ahead of anything that was committed in this term. */
    public static void tell(Link to, long logEnd, long term, Holding holding) {
        to.begin(MessageType.HIGH_WATER).varint(logEnd).varint(term).code(holding);
        to.send();
    }

    public Gauge of(String process) {
        return gauges.computeIfAbsent(process, _ -> new Gauge());
    }

    public Report report(List<String> members) {
        List<Mark> marks = members.stream().map(this::mark).toList();
        Venue venue = venues.get();
        if (venue == null) {
            return new Report(marks, false, List.of(), false);
        }
        return new Report(
                marks,
                true,
                venue.placement().enrolled().stream().map(Enrolment::name).toList(),
                venue.sites().hasStandby() || venue.placement().pendingSplit() != null);
    }

    void follow(Supplier<@Nullable Venue> latest) {
        venues = latest;
    }

    private Mark mark(String member) {
        if (member.equals(mesh.self())) {
            return new Mark(0, 0, false, true);
        }
        Gauge gauge = of(member);
        Link link = mesh.link(member);
        return new Mark(
                gauge.term,
                gauge.position,
                gauge.vouched,
                link.isOpen() && link.generation() == gauge.lostInGeneration);
    }

    private void onWord(Link from, Decoder message) {
        Gauge gauge = of(from.peer());
        gauge.raiseTo(message.varint());
        if (message.hasRemaining()) {
            gauge.term = Math.max(gauge.term, message.varint());
            Holding holding = message.code(Holding.values());
            gauge.vouched |= holding == Holding.ALL_IT_SYNCED;
            gauge.lostInGeneration = holding == Holding.LOST ? from.generation() : -1;
        }
    }
}
