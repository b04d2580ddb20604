package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/** Starts a third copy of a service on an enrolled process. The funds leader drops the old one once the other two are whole. The
 * opposite move calls off one that is under way.
 *
 * @param service its index in the placement */
public record MoveTwin(int service, String from, String to) implements Operation {

    static MoveTwin read(Decoder in) {
        return new MoveTwin(in.count(), in.text(), in.text());
    }

    @Override
    public Kind kind() {
        return Kind.MOVE_TWIN;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(service).text(from).text(to);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Placement placement = venue.placement();
        Declined.unless(service >= 0 && service < placement.twins().size(), "there is no such shard");
        List<String> holders = placement.twins().get(service);
        List<List<String>> twins = new ArrayList<>(placement.twins());
        if (holders.size() > Placement.TWINS) {
            Declined.unless(
                    holders.getFirst().equals(to) && holders.getLast().equals(from),
                    "a twin of it is still moving to " + holders.getLast());
            twins.set(service, List.copyOf(holders.subList(0, Placement.TWINS)));
        } else {
            Declined.unless(
                    holders.size() == Placement.TWINS,
                    "it lacks a twin, which the funds leader starts once a process has room for it");
            Declined.unless(
                    holders.contains(from) && !holders.contains(to),
                    "its twins are on " + String.join(" and ", holders));
            Declined.unless(
                    placement.holdsTwin(to)
                            || placement.enrolled().stream()
                                    .anyMatch(known -> known.name().equals(to) && known.runsTwins()),
                    "no enrolled process of that name can hold a twin");
            twins.set(service, List.of(from, holders.get(1 - holders.indexOf(from)), to));
        }
        return venue.withPlacement(placement.withTwins(twins));
    }

    @Override
    public String describe(Listing listing) {
        return "move %s from %s to %s"
                .formatted(
                        service < listing.shards()
                                ? "shard " + service
                                : service == listing.shards() ? "transfers" : "settlement",
                        from,
                        to);
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
