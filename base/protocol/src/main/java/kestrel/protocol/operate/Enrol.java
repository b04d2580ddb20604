package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Tells every process of a new one, or of a new address for one that it knows. */
public record Enrol(Enrolment process) implements Operation {

    static Enrol read(Decoder in) {
        return new Enrol(Enrolment.read(in));
    }

    @Override
    public Kind kind() {
        return Kind.ENROL;
    }

    @Override
    public Rulebook since() {
        return process.role().equals(Enrolment.ORDER_ROLE) ? Rulebook.V0_7 : Operation.super.since();
    }

    @Override
    public void writeFields(Encoder out) {
        process.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(process.isValid(), "the process's name, role, address or zone is not valid");
        Placement placement = venue.placement();
        Declined.unless(
                process.runsTwins() || !placement.holdsTwin(process.name()),
                process.name() + " holds twins, so it keeps its role");
        List<Enrolment> enrolled = new ArrayList<>(placement.enrolled());
        enrolled.removeIf(known -> known.name().equals(process.name()));
        enrolled.add(process);
        return venue.withPlacement(placement.withEnrolled(enrolled));
    }

    @Override
    public String describe(Listing listing) {
        return "enrol %s as %s at %s:%s".formatted(process.name(), process.role(), process.host(), process.port());
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
