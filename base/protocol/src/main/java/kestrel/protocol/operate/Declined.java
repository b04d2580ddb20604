package kestrel.protocol.operate;

import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Words;

/** An operation does not fit the venue, and changes nothing. The message is for the operator. */
public final class Declined extends RuntimeException {
    public Declined(String why) {
        super(why);
    }

    public static void unless(boolean condition, String why) {
        if (!condition) {
            throw new Declined(why);
        }
    }

    static void unlessName(String name) {
        unless(Listing.isName(name), "a name has " + Listing.NAME_RULE);
    }

    static Pair unlessListed(Listing listing, int pair) {
        unless(pair >= 0 && pair < listing.pairs().size(), "there is no pair " + pair);
        return listing.pairs().get(pair);
    }

    static Pair unlessLive(Listing listing, int id) {
        Pair pair = unlessListed(listing, id);
        unless(!pair.state().hasEnded(), pair.name() + " has been " + Words.of(pair.state()));
        return pair;
    }
}
