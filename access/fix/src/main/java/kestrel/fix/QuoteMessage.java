package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.client.Amount;
import kestrel.client.LadderReader;
import kestrel.client.Markets;
import kestrel.client.TermsReader;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.fix.wire.Kestrel;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;

/** Reads the entries of a MassQuote or a QuoteCancel. All that name a symbol, in whatever set, make up its ladder. */
final class QuoteMessage {
    /** One of the requests that a message stands for. */
    record Part(String symbol, Request request) {}

    private static final int ABSENT = -1;

    private final Fields message;
    private final Markets markets;
    private final Map<String, LadderReader> ladders = new LinkedHashMap<>();

    /** @param firstTag the one with which each entry starts */
    QuoteMessage(Fields message, Markets markets, int firstTag) {
        this.message = message;
        this.markets = markets;
        for (int start = find(firstTag, 0, message.count()); start != ABSENT; ) {
            int next = find(firstTag, start + 1, message.count());
            readEntry(start, next == ABSENT ? message.count() : next);
            start = next;
        }
    }

    /** A symbol that gets no level is pulled. */
    LadderReader name(String symbol) {
        return ladders.computeIfAbsent(symbol, _ -> new LadderReader(markets, markets.pairOrCode(symbol)));
    }

    /** Each symbol's protect if the message sets the protection, and then the quotes, which so wait for those only once. */
    List<Part> parts(Ticket ticket) {
        List<Part> parts = new ArrayList<>();
        List<Part> quotes = new ArrayList<>();
        ladders.forEach((symbol, ladder) -> {
            Request quote = ladder.toQuote(ticket.account, ticket.id, new Request());
            if (message.has(Kestrel.PROTECTION_QUANTITY)
                    || message.has(Kestrel.PROTECTION_VALUE)
                    || message.has(Kestrel.PROTECTION_WINDOW)) {
                long id = TextIds.of(ticket.origin + "\1" + ticket.clOrdId + "\1" + symbol);
                Request protect = new Request()
                        .protect(
                                ticket.account,
                                id,
                                quote.pair,
                                0,
                                message.number(Kestrel.PROTECTION_WINDOW, 0, Long.MAX_VALUE));
                Reason fault = new TermsReader().read(protect, new Limit(message), markets);
                if (fault != null) { // The maker did not mean to quote unprotected.
                    Quotes.fail(quote, fault);
                } else {
                    // A limit by value goes with every symbol too, since any one of them may be refused.
                    parts.add(new Part(symbol, protect));
                }
            }
            quotes.add(new Part(symbol, quote));
        });
        parts.addAll(quotes);
        return parts;
    }

    private void readEntry(int start, int end) {
        LadderReader ladder =
                name(message.valueAt(require(FIX44Tags.Symbol, start, end)).toString());
        readSide(ladder, Side.BUY, FIX44Tags.BidPx, FIX44Tags.BidSize, FIX44Tags.DefBidSize, start, end);
        readSide(ladder, Side.SELL, FIX44Tags.OfferPx, FIX44Tags.OfferSize, FIX44Tags.DefOfferSize, start, end);
    }

    /** By the standard, a size of zero withdraws its side. */
    private void readSide(
            LadderReader ladder, Side side, int priceTag, int sizeTag, int defaultTag, int start, int end) {
        int sizeAt = find(sizeTag, start, end);
        if (sizeAt == ABSENT && find(priceTag, start, end) == ABSENT) {
            return;
        }
        Amount size = sizeAt == ABSENT && message.has(defaultTag)
                ? Terms.amountOf(defaultTag, message.value(defaultTag))
                : amount(sizeTag, start, end);
        if (size.value().signum() != 0) {
            ladder.add(side, part -> part == TermsReader.Part.PRICE ? amount(priceTag, start, end) : size);
        }
    }

    private Amount amount(int tag, int start, int end) {
        return Terms.amountOf(tag, message.valueAt(require(tag, start, end)));
    }

    private int require(int tag, int start, int end) {
        int index = find(tag, start, end);
        if (index == ABSENT) {
            throw new InvalidField(tag, Fault.MISSING);
        }
        return index;
    }

    private int find(int tag, int start, int end) {
        for (int index = start; index < end; index++) {
            if (message.tagAt(index) == tag) {
                return index;
            }
        }
        return ABSENT;
    }

    private record Limit(Fields message) implements TermsReader.Stated {
        @Override
        public boolean has(TermsReader.Part part) {
            return message.has(tagOf(part));
        }

        @Override
        public Amount amount(TermsReader.Part part) {
            return Terms.amountOf(tagOf(part), message.value(tagOf(part)));
        }

        private static int tagOf(TermsReader.Part part) {
            return part == TermsReader.Part.VALUE ? Kestrel.PROTECTION_VALUE : Kestrel.PROTECTION_QUANTITY;
        }
    }
}
