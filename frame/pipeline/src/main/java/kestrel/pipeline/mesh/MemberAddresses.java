package kestrel.pipeline.mesh;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/**
 * All that a process knows of which machine is which member, whatever its cluster file says. A member needs this before it has
 * loaded a venue, so it is small enough to keep in a file, and to be the first thing said on each link.
 *
 * @param history that of the latest venue known, or {@link History#UNKNOWN}
 * @param version that venue's, or -1
 * @param enrolled as in that venue
 * @param relocations those that it has not settled, by name
 * @param moves for each member that has moved, and each other process that was relocated, how often at least. An address alone could be that of a machine's earlier turn
 */
public record MemberAddresses(
        long history, long version, List<Enrolment> enrolled, List<Relocation> relocations, Map<String, Long> moves) {
    public static final MemberAddresses NONE = of(List.of());

    /** One machine's turn as a member. The address is empty for one that is where the cluster files say. */
    public record Tenure(long number, String address) {
        public void write(Encoder out) {
            out.varint(number).text(address);
        }

        public static Tenure read(Decoder in) {
            return new Tenure(in.varint(), in.text());
        }
    }

    public static MemberAddresses of(List<Relocation> relocations) {
        return new MemberAddresses(History.UNKNOWN, -1, List.of(), relocations, Map.of());
    }

    static MemberAddresses of(Venue venue) {
        return new MemberAddresses(
                venue.listing().history(), venue.version(), venue.placement().enrolled(), List.of(), Map.of());
    }

    /** What the two know together. */
    MemberAddresses and(MemberAddresses other) {
        MemberAddresses later = other.version > version ? other : this;
        Map<String, Relocation> unsettled = new TreeMap<>();
        Stream.concat(notOvertakenBy(other), other.notOvertakenBy(this))
                .filter(relocation -> !relocation.isSettledBy(later.version, later.enrolled))
                .forEach(relocation -> unsettled.merge(
                        relocation.successor().name(),
                        relocation,
                        (known, given) -> given.serial() > known.serial() ? given : known));
        MemberAddresses both = new MemberAddresses(
                later.history, later.version, later.enrolled, List.copyOf(unsettled.values()), Map.of());
        Map<String, Long> counts = new TreeMap<>();
        for (MemberAddresses side : List.of(this, other)) {
            Stream.concat(
                            side.moves.keySet().stream(),
                            Stream.concat(both.members(), both.successors()).map(Enrolment::name))
                    .forEach(name -> counts.merge(name, side.movesUntil(name, both.addressOf(name)), Math::max));
        }
        return new MemberAddresses(both.history, both.version, both.enrolled, both.relocations, Map.copyOf(counts));
    }

    public Tenure tenure(String member) {
        return new Tenure(moves.getOrDefault(member, 0L), addressOf(member));
    }

    /** Most venues move nothing. */
    public boolean placesAllAs(MemberAddresses other) {
        return enrolled.equals(other.enrolled) && relocations.equals(other.relocations) && moves.equals(other.moves);
    }

    /** Whether the process that has this name and address has been given up as lost. */
    boolean hasReplaced(String name, String address) {
        return members().anyMatch(member -> member.name().equals(name))
                && !addressOf(name).equals(address);
    }

    /** For the placement of a venue that may be older. */
    Placement over(Placement logged) {
        return logged.withEnrolled(Stream.of(logged.enrolled().stream(), members(), successors())
                .flatMap(enrolments -> enrolments)
                .toList());
    }

    public Encoder write(Encoder out) {
        return out.list(relocations, Relocation::write)
                .i64(history)
                .signed(version)
                .list(enrolled, Enrolment::write)
                .list(
                        List.copyOf(new TreeMap<>(moves).entrySet()),
                        (member, item) -> item.text(member.getKey()).varint(member.getValue()));
    }

    public static MemberAddresses read(Decoder in) {
        List<Relocation> relocations = in.list(Relocation::read);
        // Earlier releases stored no more.
        if (!in.hasRemaining()) {
            return of(relocations);
        }
        long history = in.i64();
        long version = in.signed();
        List<Enrolment> enrolled = in.list(Enrolment::read);
        Map<String, Long> moves = new TreeMap<>();
        in.list(item -> Map.entry(item.text(), item.varint()))
                .forEach(member -> moves.put(member.getKey(), member.getValue()));
        return new MemberAddresses(history, version, enrolled, relocations, Map.copyOf(moves));
    }

    /** The venue alone cannot tell a move that was undone from one that is yet to be logged. One that is just being given has no count. */
    private Stream<Relocation> notOvertakenBy(MemberAddresses other) {
        return relocations.stream().filter(relocation -> {
            String name = relocation.successor().name();
            return other.relocations.contains(relocation)
                    || other.moves.getOrDefault(name, 0L) <= moves.getOrDefault(name, Long.MAX_VALUE);
        });
    }

    private long movesUntil(String member, String address) {
        Tenure known = tenure(member);
        return known.number + (known.address.equals(address) ? 0 : 1);
    }

    private String addressOf(String member) {
        return Stream.concat(enrolled.stream(), successors())
                .filter(enrolment -> enrolment.name().equals(member))
                .reduce((_, later) -> later)
                .map(enrolment -> new Address(enrolment.host(), enrolment.port()).toString())
                .orElse("");
    }

    /** Of two with one name, the later holds. */
    private Stream<Enrolment> members() {
        return Stream.concat(enrolled.stream(), successors()).filter(Enrolment::isMember);
    }

    private Stream<Enrolment> successors() {
        return relocations.stream().map(Relocation::successor);
    }
}
