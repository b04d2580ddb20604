package kestrel.protocol.operate;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;

/**
 * Begins a {@link Split}. The leader of partition 0 takes it from there.
 *
 * @param added the new partition's number, so that the action cannot be taken twice
 */
public record AddPartition(int from, int added, List<Enrolment> members) implements Operation {
    private static final int MEMBERS = 3;

    /** A stream names the partitions that it wants in one word. */
    private static final int MAX_PARTITIONS = Long.SIZE;

    static AddPartition read(Decoder in) {
        return new AddPartition(in.count(), in.count(), in.list(Enrolment::read));
    }

    @Override
    public Kind kind() {
        return Kind.ADD_PARTITION;
    }

    /** Earlier releases have the action, but would split without an order log. */
    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(from).varint(added).list(members, Enrolment::write);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Listing listing = venue.listing();
        Declined.unless(
                !venue.sites().hasStandby(),
                "a standby site cannot follow a new partition; run kestrel standby detach --for-good first");
        Declined.unless(venue.placement().pendingSplit() == null, "a funds partition is already being added");
        Declined.unless(
                added == listing.partitions() && from >= 0 && from < added,
                "the venue has " + listing.partitions() + " partitions");
        Declined.unless(added < MAX_PARTITIONS, "a venue has at most " + MAX_PARTITIONS + " partitions");
        Declined.unless(
                listing.dilution(from) < Split.MAX_DILUTION,
                "partition " + from + " has been split too often; split another");
        List<String> names = members.stream().map(Enrolment::name).distinct().toList();
        Declined.unless(
                names.size() == MEMBERS
                        && members.size() == MEMBERS
                        && members.stream().allMatch(member -> member.role().equals("funds")),
                "a partition has three funds members");
        Venue next = venue;
        for (Enrolment member : members) {
            // One that was replaced between two tries is enrolled, and in no partition.
            Declined.unless(
                    venue.placement().enrolled().stream()
                                    .noneMatch(known -> known.name().equals(member.name()) && !known.equals(member))
                            && venue.placement().splits().stream()
                                    .noneMatch(split -> split.members().contains(member.name())),
                    "there is already a process named " + member.name());
            next = new Enrol(member).applyTo(next);
        }
        return next.withPlacement(next.placement().with(new Split(added, from, names, venue.version() + 1)));
    }

    @Override
    public String describe(Listing listing) {
        return "add funds partition " + added + " with half the accounts of " + from;
    }
}
