package kestrel.pipeline.mesh;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Venue;

/**
 * An operator's word that a member's machine is lost, and where its successor runs, given while no leader can log that, or
 * no gateway can carry it. It holds until the log enrols the member anew.
 *
 * @param serial of two for one member, the higher holds
 * @param afterVersion that of the venue when it was given
 * @param logged the member's enrolment in that venue, if it had one
 */
public record Relocation(Enrolment successor, long serial, long afterVersion, List<Enrolment> logged) {
    public static Relocation of(Enrolment successor, long serial, Venue venue) {
        return new Relocation(
                successor, serial, venue.version(), enrolments(venue.placement().enrolled(), successor.name()));
    }

    public boolean isSettledBy(Venue venue) {
        return isSettledBy(venue.version(), venue.placement().enrolled());
    }

    boolean isSettledBy(long version, List<Enrolment> enrolled) {
        List<Enrolment> now = enrolments(enrolled, successor.name());
        return version > afterVersion && (now.contains(successor) || !now.equals(logged));
    }

    public void write(Encoder out) {
        successor.write(out);
        out.i64(serial).varint(afterVersion).list(logged, Enrolment::write);
    }

    public static Relocation read(Decoder in) {
        return new Relocation(Enrolment.read(in), in.i64(), in.varint(), in.list(Enrolment::read));
    }

    private static List<Enrolment> enrolments(List<Enrolment> enrolled, String name) {
        return enrolled.stream().filter(known -> known.name().equals(name)).toList();
    }
}
