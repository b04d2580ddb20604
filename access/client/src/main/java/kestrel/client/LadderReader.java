package kestrel.client;

import kestrel.client.TermsReader.Part;
import kestrel.protocol.Ladder;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/**
 * Puts one quote's decimal levels on its pair's grid. A level that is off the grid is no reason to hold the quote back: it is
 * sent as one that has failed, so that the old prices go.
 */
public final class LadderReader {
    private final Markets markets;
    private final int pair;
    private final Ladder.Builder levels = Ladder.builder();
    private @Nullable Reason fault;

    /** A quote for an {@link UnlistedPair} gets no levels, and funds judges it. */
    public LadderReader(Markets markets, int pair) {
        this.markets = markets;
        this.pair = pair;
    }

    /** Takes the price and the quantity. */
    public void add(Side side, TermsReader.Amounts level) {
        long price = count(level.amount(Part.PRICE), Part.PRICE);
        levels.add(side, price, count(level.amount(Part.QUANTITY), Part.QUANTITY));
    }

    public Request toQuote(long account, long id, Request into) {
        if (UnlistedPair.isCode(pair)) {
            return into.quote(account, id, pair, Ladder.EMPTY);
        }
        into.quote(account, id, pair, levels.build());
        return fault == null ? into : Quotes.fail(into, fault);
    }

    private long count(Amount amount, Part part) {
        if (UnlistedPair.isCode(pair)) {
            return 0;
        }
        long count = amount.count(part == Part.PRICE ? markets.tickSize(pair) : markets.lotSize(pair));
        if (count <= 0 && fault == null) {
            fault = part.faultOf(count);
        }
        return Math.max(0, count);
    }
}
