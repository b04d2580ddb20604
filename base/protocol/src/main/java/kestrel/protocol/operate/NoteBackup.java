package kestrel.protocol.operate;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/**
 * Tells the funds members of a finished backup, so that they archive what follows it.
 *
 * @param ends where it leaves each partition's log. If it has an order log, a zero and the end of that follow
 */
public record NoteBackup(List<Long> ends) implements Operation {
    static NoteBackup read(Decoder in) {
        return new NoteBackup(in.list(Decoder::varint));
    }

    @Override
    public Kind kind() {
        return Kind.NOTE_BACKUP;
    }

    @Override
    public void writeFields(Encoder out) {
        out.list(ends, (end, to) -> to.varint(end));
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(
                Placement.partitionsEnds(ends).size() == venue.listing().partitions()
                        && ends.stream().allMatch(end -> end >= 0),
                "a backup has one position for each funds partition");
        return venue.withPlacement(venue.placement().withBackup(ends));
    }

    /** A partition that is away hears of it when it is back, and keeps more until then. */
    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }

    @Override
    public String describe(Listing listing) {
        return "take a backup";
    }
}
