package kestrel.protocol.operate;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Lists a pair, or changes its state or guards, and gives it a reference price. No order comes between the two. */
public record WithReference(Operation change, long ticks) implements Operation {
    static WithReference read(Decoder in) {
        Operation change = switch (in.code(Kind.values())) {
            case LIST_PAIR -> ListPair.read(in);
            case SET_PAIR_STATE -> SetPairState.read(in);
            case CHANGE_GUARDS -> ChangeGuards.read(in);
            default -> throw new MalformedException("a reference price goes with an action on a pair");
        };
        return new WithReference(change, in.varint());
    }

    @Override
    public Kind kind() {
        return Kind.WITH_REFERENCE;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_6;
    }

    @Override
    public void writeFields(Encoder out) {
        change.write(out);
        out.varint(ticks);
    }

    /** What funds carries out and the ledger keeps. The price comes first if it can, since an uncross needs it. */
    public List<Operation> steps(Listing before) {
        return change instanceof ListPair
                ? List.of(change, new SetReference(before.pairs().size(), ticks))
                : List.of(new SetReference(listedPair(), ticks), change);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Venue next = venue;
        for (Operation step : steps(venue.listing())) {
            next = step.applyTo(next);
        }
        return next;
    }

    @Override
    public String describe(Listing listing) {
        Pair terms =
                change instanceof ListPair(Pair added) ? added : listing.pairs().get(listedPair());
        return change.describe(listing) + ", reference price " + SetReference.priceText(terms, ticks, listing);
    }

    private int listedPair() {
        return switch (change) {
            case SetPairState set -> set.pair();
            case ChangeGuards guards -> guards.pair();
            default -> throw new Declined("a reference price goes with an action on a pair");
        };
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return change.needs(partition, after);
    }
}
