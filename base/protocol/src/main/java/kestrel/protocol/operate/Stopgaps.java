package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;

/**
 * How a venue stands with its {@link Stopgap}s. Only partition 0 makes versions, so a stopgap changes a venue within its version,
 * and is applied again to each later one until partition 0 has decided it.
 *
 * @param decidedUpTo the number of the last that partition 0 has decided
 * @param pending later ones, in order, which the venue's listing, keys and freezes already reflect
 */
public record Stopgaps(long decidedUpTo, List<Stopgap> pending) {
    public static final Stopgaps NONE = new Stopgaps(0, List.of());

    public static Stopgaps read(Decoder in) {
        return new Stopgaps(in.varint(), in.list(Stopgap::read));
    }

    public void write(Encoder out) {
        out.varint(decidedUpTo).list(pending, Stopgap::write);
    }

    /** The number of the last that the venue reflects. Everyone hears of them in order, so it reflects all before that too. */
    public long latest() {
        return pending.isEmpty() ? decidedUpTo : pending.getLast().number();
    }

    /** The venue under these stopgaps too. It is the same object if it reflects them already. */
    public static Venue apply(List<Stopgap> stopgaps, Venue venue) {
        Stopgaps known = venue.stopgaps();
        List<Stopgap> fresh =
                stopgaps.stream().filter(each -> each.number() > known.latest()).toList();
        Venue next = applyAll(fresh.stream().map(Stopgap::operation).toList(), venue);
        return fresh.isEmpty()
                ? venue
                : next.withStopgaps(new Stopgaps(
                        known.decidedUpTo,
                        Stream.concat(known.pending.stream(), fresh.stream()).toList()));
    }

    /** The venue, still in its version, under whatever a later one stops. */
    public static Venue stoppedAsIn(Venue later, Venue venue) {
        List<Operation> stops = new ArrayList<>();
        if (later.listing().isHalted() && !venue.listing().isHalted()) {
            stops.add(new SetHalted(true));
        }
        Set<Long> frozen = Set.copyOf(venue.frozen());
        later.frozen().stream()
                .filter(account -> !frozen.contains(account))
                .forEach(account -> stops.add(new SetFrozen(account, true)));
        later.keys().stream().filter(Key::revoked).forEach(key -> stops.add(new RevokeKey(key.id())));
        Venue next = applyAll(stops, venue);
        return applyAll(
                next.listing().pairs().stream()
                        .<Operation>mapMulti((pair, out) -> {
                            SetPairState set = new SetPairState(
                                    pair.id(),
                                    later.listing().pairs().get(pair.id()).state());
                            if (set.onlyStops() && set.state() != pair.state()) {
                                out.accept(set);
                            }
                        })
                        .toList(),
                next);
    }

    /** Keeps what is pending in {@code known} in force in {@code next}. Another history's order log may lack it, so nobody would end it. */
    public static Venue carryOver(Venue known, Venue next) {
        return known.listing().history() == next.listing().history()
                ? apply(known.stopgaps().pending, next)
                : next.withStopgaps(new Stopgaps(next.stopgaps().decidedUpTo, List.of()));
    }

    private static Venue applyAll(List<Operation> stops, Venue venue) {
        Venue next = venue;
        for (Operation stop : stops) {
            try {
                next = stop.applyTo(next);
            } catch (Declined _) {
                // This version lacks its pair or key, or that has ended.
            }
        }
        return next;
    }
}
