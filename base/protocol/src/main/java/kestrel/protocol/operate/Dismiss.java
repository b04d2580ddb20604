package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/** Forgets a process that holds nothing. */
public record Dismiss(String process) implements Operation {

    static Dismiss read(Decoder in) {
        return new Dismiss(in.text());
    }

    @Override
    public Kind kind() {
        return Kind.DISMISS;
    }

    @Override
    public void writeFields(Encoder out) {
        out.text(process);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(process.matches(Enrolment.NAME), "that is not a process's name");
        Placement placement = venue.placement();
        Declined.unless(!placement.holdsTwin(process), process + " still holds twins");
        List<Enrolment> enrolled = new ArrayList<>(placement.enrolled());
        boolean needsOrderLog = venue.listing().partitions() > 1 || placement.pendingSplit() != null;
        Declined.unless(
                enrolled.stream()
                        .noneMatch(known -> known.name().equals(process)
                                && known.isMember()
                                && (needsOrderLog || !known.role().equals(Enrolment.ORDER_ROLE))),
                "a funds member can be replaced, but not removed");
        enrolled.removeIf(known -> known.name().equals(process));
        return venue.withPlacement(placement.withEnrolled(enrolled));
    }

    @Override
    public String describe(Listing listing) {
        return "dismiss " + process;
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
