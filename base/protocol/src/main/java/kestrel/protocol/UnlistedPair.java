package kestrel.protocol;

import java.nio.charset.StandardCharsets;

/**
 * Encodes a pair's name that an API cannot find as a negative {@link Request#pair}, so that the request still goes to
 * funds. The API may only have missed the pair's listing. Funds alone can say that there is no such pair, and remember
 * that answer for a retry.
 */
public final class UnlistedPair {
    private UnlistedPair() {}

    /** Below {@link Request#ALL_PAIRS}. Two names in a billion share one, which turns a rejection into a refusal. */
    public static int code(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Request.ALL_PAIRS - 1 - (Bytes.crc32c(bytes, 0, bytes.length) >>> 2);
    }

    public static boolean isCode(int pair) {
        return pair < Request.ALL_PAIRS;
    }

    /** The request as an API that lacks its pair sends it: without the amounts, for which it has no grid. */
    public static Request disguise(Request request, String name) {
        request.pair = code(name);
        request.price = 0;
        request.quantity = 0;
        request.maxSpend = 0;
        Conditions terms = request.conditions();
        if (!terms.isNone()) {
            // No other field counts in its fingerprint, and a block that a client has filled could not take the longer
            // number.
            request.withFields(Fields.NONE)
                    .with(new Conditions(
                            terms.stopPrice() == 0 ? 0 : -1, terms.isOco(), 0, 0, terms.trails() ? -1 : 0, 0, 0));
        }
        return request.action != Action.QUOTE ? request : Quotes.withLadder(request, Ladder.EMPTY);
    }
}
