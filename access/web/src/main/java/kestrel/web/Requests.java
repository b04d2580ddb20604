package kestrel.web;

import java.util.List;
import kestrel.client.ClientException;
import kestrel.client.LadderReader;
import kestrel.client.Markets;
import kestrel.client.TermsReader;
import kestrel.protocol.Fingerprint;
import kestrel.protocol.OrderType;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/** Turns a client's fields into a request. Each is marked {@code once}, so that sending it again is always safe. */
final class Requests {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();
    private static final long OPTIONS = Field.mask(Field.LABEL, Field.VALID_UNTIL, Field.EXPIRES_AT, Field.SELF_TRADE);
    private static final List<Side> SIDES = List.of(Side.values());
    private static final List<OrderType> TYPES = List.of(OrderType.values());
    private static final List<TimeInForce> TIFS = List.of(TimeInForce.values());
    private static final List<SelfTrade> SELF_TRADES = List.of(SelfTrade.values());

    private Requests() {}

    /**
     * Returns what is wrong with the terms, if anything. Such a request is left without a quantity, and must still go to funds, which
     * alone knows whether it was answered before its pair was listed or relisted. See {@link RequestNote}.
     */
    static @Nullable HttpError read(Operation operation, Fields fields, Markets markets, Request into) {
        long account = fields.count(Field.ACCOUNT);
        long id = fields.count(Field.CLIENT_ORDER_ID);
        int pair = fields.has(Field.PAIR) ? markets.pairOrCode(fields.text(Field.PAIR)) : Request.ALL_PAIRS;
        switch (operation) {
            case NEW -> order(fields, account, id, pair, into);
            case CANCEL -> into.cancel(account, id, pair, fields.count(Field.TARGET_CLIENT_ORDER_ID));
            case REPLACE ->
                into.replace(account, id, pair, fields.count(Field.TARGET_CLIENT_ORDER_ID), 0, 0).tif =
                        fields.choice(Field.TIF, TIFS, TimeInForce.GTC);
            case QUOTE -> ladder(fields, markets, pair).toQuote(account, id, into);
            case PROTECT -> into.protect(account, id, pair, 0, fields.count(Field.WINDOW_MS, 0, Long.MAX_VALUE, 0));
            case MASS_CANCEL -> into.massCancel(account, id, pair);
            default -> throw new IllegalArgumentException(operation + " is not a request");
        }
        into.firstSentMicros = fields.micros(Field.FIRST_SENT);
        into.resent = fields.flag(Field.RESENT) || fields.has(Field.FIRST_SENT);
        RequestOptions options = fields.hasAny(OPTIONS) ? options(fields) : ONCE;
        into.with(options);
        if (operation == Operation.QUOTE && Quotes.verdict(into) != null) {
            Fingerprint.addEarlier(into, markets.listing(), copy -> {
                ladder(fields, markets, copy.pair).toQuote(account, id, copy).with(options);
                return true;
            });
        }
        TermsReader terms = new TermsReader();
        try {
            terms.require(into, fields, markets);
            return null;
        } catch (ClientException e) {
            terms.keepFromActing(into, fields, markets);
            return HttpError.of(e);
        }
    }

    private static void order(Fields fields, long account, long id, int pair, Request into) {
        Side side = fields.choice(Field.SIDE, SIDES, Side.BUY);
        OrderType type = fields.choice(Field.TYPE, TYPES, OrderType.LIMIT);
        TimeInForce tif = fields.choice(Field.TIF, TIFS, type.isMarket() ? TimeInForce.IOC : TimeInForce.GTC);
        into.ofType(account, id, pair, side, type, tif);
    }

    private static LadderReader ladder(Fields fields, Markets markets, int pair) {
        LadderReader ladder = new LadderReader(markets, pair);
        for (Side side : SIDES) {
            List<String> texts = fields.levels(side == Side.BUY ? Field.BIDS : Field.ASKS);
            for (int at = 0; at < texts.size(); at += 2) {
                String price = texts.get(at);
                String quantity = texts.get(at + 1);
                ladder.add(side, part -> Fields.amountOf(part == TermsReader.Part.PRICE ? price : quantity));
            }
        }
        return ladder;
    }

    private static RequestOptions options(Fields fields) {
        String label = fields.text(Field.LABEL, "");
        if (!RequestOptions.isLabel(label)) {
            throw HttpError.malformed(
                    "label has at most " + RequestOptions.MAX_LABEL_CHARS + " printable ASCII characters");
        }
        return ONCE.withLabel(label)
                .withValidUntil(fields.micros(Field.VALID_UNTIL))
                .withExpiry(fields.micros(Field.EXPIRES_AT))
                .withSelfTrade(fields.choice(Field.SELF_TRADE, SELF_TRADES, ONCE.selfTrade()));
    }
}
