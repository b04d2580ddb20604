package kestrel.protocol.operate;

import java.util.regex.Pattern;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;

/** An operation does not fit the venue, and changes nothing. The message is for the operator. */
public final class Declined extends RuntimeException {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/:-]{0,31}");

    public Declined(String why) {
        super(why);
    }

    public static void unless(boolean condition, String why) {
        if (!condition) {
            throw new Declined(why);
        }
    }

    /** Such a name is plain text in a file, a page and a spreadsheet. */
    static void unlessName(String name) {
        unless(
                NAME.matcher(name).matches(),
                "a name has up to 32 letters, digits and . _ / : -, and starts with a letter or digit");
    }

    static Pair unlessListed(Listing listing, int pair) {
        unless(pair >= 0 && pair < listing.pairs().size(), "there is no pair " + pair);
        return listing.pairs().get(pair);
    }

    static void unlessBps(int... rates) {
        for (int bps : rates) {
            unless(bps >= 0 && bps <= Pair.BPS, "a fee is from 0 to " + Pair.BPS + " basis points");
        }
    }
}
