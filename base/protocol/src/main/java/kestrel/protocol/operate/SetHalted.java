package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Standing.Suspended;
import kestrel.protocol.Venue;

/** Halts every pair and all withdrawals, or opens the venue with each pair in the state that it had. Resting orders stay. */
public record SetHalted(boolean halted) implements Operation {
    static SetHalted read(Decoder in) {
        return new SetHalted(in.flag());
    }

    @Override
    public Kind kind() {
        return Kind.SET_HALTED;
    }

    @Override
    public void writeFields(Encoder out) {
        out.flag(halted);
    }

    @Override
    public Venue applyTo(Venue venue) {
        return venue.withListing(halted ? halt(venue.listing()) : open(venue.listing()));
    }

    @Override
    public String describe(Listing listing) {
        return halted ? "halt the venue" : "open the venue";
    }

    @Override
    public boolean onlyStops() {
        return halted;
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return !halted;
    }

    /** A pair that is listed while the venue is halted waits for it to open. */
    static Listing joinHalt(Listing listing, int pair) {
        return listing.isHalted() ? suspend(listing, listing.pairs().get(pair)) : listing;
    }

    /** Gives the last pair of {@code after} the state of an earlier one, and whatever state that would have got back. */
    static Listing handOver(Listing before, Pair earlier, Listing after) {
        Pair next = after.pairs().getLast().withState(earlier.state());
        List<Suspended> suspended = before.standing().suspended().stream()
                .map(one -> one.pair() == earlier.id() ? new Suspended(next.id(), one.state()) : one)
                .toList();
        return after.with(next).with(after.standing().withHalt(after.isHalted(), suspended));
    }

    /** Opening the venue will leave this pair as it is, since an operator has chosen its state. */
    static Listing leaveHalt(Listing listing, int pair) {
        List<Suspended> others = listing.standing().suspended().stream()
                .filter(one -> one.pair() != pair)
                .toList();
        return listing.with(listing.standing().withHalt(listing.isHalted(), others));
    }

    private static Listing halt(Listing before) {
        Listing listing =
                before.with(before.standing().withHalt(true, before.standing().suspended()));
        for (Pair pair : before.pairs()) {
            listing = suspend(listing, pair);
        }
        return listing;
    }

    private static Listing suspend(Listing listing, Pair pair) {
        if (pair.state() == PairState.HALTED || pair.state().hasEnded()) {
            return listing;
        }
        List<Suspended> suspended = new ArrayList<>(listing.standing().suspended());
        suspended.add(new Suspended(pair.id(), pair.state()));
        return listing.with(pair.withState(PairState.HALTED))
                .with(listing.standing().withHalt(true, suspended));
    }

    private static Listing open(Listing before) {
        Listing listing = before.with(before.standing().withHalt(false, List.of()));
        for (Suspended one : before.standing().suspended()) {
            listing = listing.with(listing.pairs().get(one.pair()).withState(one.state()));
        }
        return listing;
    }
}
