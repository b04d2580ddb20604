package kestrel.protocol;

import java.util.function.Predicate;

/** The hash by which funds tells a resend from another request with its id. Receipts store it, so it changes only with the rules. */
public final class Fingerprint {
    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

    /** For a pair's last 100 listings, or 50 if the request has a label. It fits beside the longest ladder. */
    private static final int MAX_EARLIER_BYTES = 100 * Integer.BYTES;

    private Fingerprint() {}

    /** Covers what the client chose, apart from {@code validUntil}, which a resend may renew. Funds changes none of it. */
    public static long of(Request request, Rulebook rules) {
        long hash = mix(mix(0, request.action.ordinal()), request.pair);
        hash = mix(mix(mix(hash, request.price), request.quantity), request.target);
        if (request.action == Action.NEW) {
            hash = mix(mix(mix(hash, request.side.ordinal()), request.tif.ordinal()), request.maxSpend);
            hash = mix(mix(hash, request.expiresAt()), request.selfTrade().ordinal());
        }
        if (request.action == Action.REPLACE && rules.includes(Rulebook.V0_6_0)) {
            hash = mix(hash, request.tif.ordinal());
        }
        Conditions terms = request.conditions();
        if (!terms.isNone()) {
            hash = mix(mix(hash, terms.stopPrice()), terms.isOco() ? 1 : 0);
            hash = mix(mix(hash, terms.stopLimitPrice()), terms.maxSpend());
            hash = mix(mix(mix(hash, terms.trail()), terms.trailBps()), terms.displayLots());
        }
        if (request.isOfLadder()) {
            hash = mix(mix(hash, request.get(OrderField.WINDOW_MILLIS)), request.get(OrderField.BY_VALUE));
            for (byte next : request.fields().bytes(OrderField.LADDER)) {
                hash = mix(hash, next);
            }
        }
        Label label = request.label();
        if (rules.includes(Rulebook.V0_7)) {
            for (int i = 0; i < label.words(); i++) {
                hash = mix(hash, label.word(i));
            }
        } else {
            for (int i = 0; i < label.length(); i++) {
                hash = mix(hash, label.bytes()[i]);
            }
        }
        return hash;
    }

    /** Whether a receipt with this half of a fingerprint can be the request's. It does not say under which rules it was made. */
    public static boolean matches(int half, Request request) {
        return half == (int) of(request, Rulebook.V0_7)
                || half == (int) of(request, Rulebook.V0_6_0)
                || half == (int) of(request, Rulebook.V0_5);
    }

    /**
     * Sets {@link OrderField#EARLIER_FINGERPRINTS}, on a request that has all its other terms and options.
     *
     * @param reread gives a copy its amounts on the grid of the copy's pair, and returns whether funds could have kept a receipt of that
     */
    public static void addEarlier(Request request, Listing listing, Predicate<Request> reread) {
        Encoder halves = new Encoder(Long.BYTES);
        Request copy = new Request();
        for (Pair pair : listing.listingsOf(listing.pairs().get(request.pair)).reversed()) {
            copy.copyFrom(request).pair = pair.id();
            if (pair.id() < request.pair && halves.size() < MAX_EARLIER_BYTES && reread.test(copy)) {
                halves.i32((int) of(copy, Rulebook.V0_7));
                if (!copy.label().isEmpty()) {
                    halves.i32((int) of(copy, Rulebook.V0_6_0));
                }
            }
        }
        request.withFields(request.fields().with(OrderField.EARLIER_FINGERPRINTS, halves.toArray()));
    }

    public static boolean isAmongEarlier(int half, Request request) {
        Decoder halves = Decoder.of(request.fields().bytes(OrderField.EARLIER_FINGERPRINTS));
        while (halves.remaining() >= Integer.BYTES) {
            if (halves.i32() == half) {
                return true;
            }
        }
        return false;
    }

    private static long mix(long hash, long value) {
        long product = (hash ^ value) * ODD + 1;
        return product ^ (product >>> 29);
    }
}
