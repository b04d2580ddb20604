package kestrel.web;

import java.util.Objects;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/** Writes the fields of reports, and of a request's status. The names are those of the reports file. */
final class Reports {
    private static final String ABOUT_TIMES =
            ". expires_at is in microseconds since 1970, or an ISO 8601 time. It must not be years in the past, and only an order that can rest has one";

    private static final Json.Choice<Event> EVENT = new Json.Choice<>("event", Event.values());
    private static final Json.Choice<Side> SIDE = new Json.Choice<>("side", Side.values());
    private static final Json.Choice<Action> ACTION = new Json.Choice<>("action", Action.values());
    private static final Json.Choice<Outcome> OUTCOME = new Json.Choice<>("reason", Outcome.values());
    private static final Json.Name ACCOUNT = Json.Name.of("account");
    private static final Json.Name CLIENT_ORDER_ID = Json.Name.of("client_order_id");
    private static final Json.Name TARGET_CLIENT_ORDER_ID = Json.Name.of("target_client_order_id");
    private static final Json.Name PAIR = Json.Name.of("pair");
    private static final Json.Name PRICE = Json.Name.of("price");
    private static final Json.Name QUANTITY = Json.Name.of("quantity");
    private static final Json.Name LOCKED = Json.Name.of("locked");
    private static final Json.Name PAIR_SEQ = Json.Name.of("pair_seq");
    private static final Json.Name TIME_US = Json.Name.of("time_us");
    private static final Json.Name PUBLIC_ID = Json.Name.of("public_id");
    private static final Json.Name TOTAL = Json.Name.of("total");
    private static final Json.Name FILLED = Json.Name.of("filled");
    private static final Json.Name TRADE_SEQ = Json.Name.of("trade_seq");
    private static final Json.Name LIQUIDITY = Json.Name.of("liquidity");
    private static final Json.Name FEE = Json.Name.of("fee");
    private static final Json.Name FEE_ASSET = Json.Name.of("fee_asset");
    private static final Json.Name HISTORY = Json.Name.of("history");
    private static final Json.Name LABEL = Json.Name.of("label");

    private Reports() {}

    /** A repeat is told as the first copy's answer, so a client that resends needs no other case. */
    static Event eventOf(Report report) {
        if (report.reason != Reason.REPEATED) {
            return report.event;
        }
        return switch (report.fate == null ? Fate.State.UNKNOWN : report.fate.state()) {
            case UNKNOWN -> Event.UNKNOWN;
            case REJECTED -> Event.REJECTED;
            case PENDING, OPEN, DONE, ACCEPTED -> Event.ACCEPTED;
        };
    }

    /** The error that an answer amounts to, or null if the request was accepted. */
    static @Nullable HttpError errorOf(Report answer) {
        Reason reason = reasonOf(answer);
        if (reason != null) {
            return HttpError.of(
                    reason,
                    (reason.retryable() ? "refused, and may be sent again: " : "rejected: ")
                            + Words.of(reason)
                            + (reason == Reason.BAD_TIME ? ABOUT_TIMES : ""));
        }
        return eventOf(answer) == Event.ACCEPTED ? null : HttpError.unknown();
    }

    static void write(Report report, Markets markets, Json out) {
        out.word(EVENT, eventOf(report)).number(ACCOUNT, report.account).number(CLIENT_ORDER_ID, report.clientOrderId);
        writePair(report.pair, markets, out);
        if (report.side != null) {
            out.word(SIDE, report.side);
        }
        switch (report.event) {
            case ACCEPTED -> writeAccepted(report, markets, out);
            case REFUSED, REJECTED, UNKNOWN -> writeDenied(report, markets, out);
            case RESTING, WAITING, TRIGGERED, FILL, DONE, REVERSAL, PULLED -> writeResult(report, markets, out);
        }
    }

    static Json writeGap(Gap gap, Markets markets, Json out) {
        out.number("from_us", gap.fromMicros()).number("to_us", gap.toMicros());
        return writePairs(gap.shard(), markets, out);
    }

    static Json writePairs(int shard, Markets markets, Json out) {
        out.name("pairs").array();
        markets.listing().latestPairs().stream()
                .filter(pair -> pair.shard() == shard)
                .forEach(pair -> out.text(pair.name()));
        return out.endArray();
    }

    /** For a request that the API turned down itself, and so never sent. */
    static void writeRejected(Fields fields, HttpError error, Json out) {
        out.word(EVENT, Event.REJECTED).number(ACCOUNT, fields.count(Field.ACCOUNT));
        out.number(CLIENT_ORDER_ID, fields.count(Field.CLIENT_ORDER_ID)).text("reason", error.code());
        if (fields.has(Field.PAIR)) {
            out.text(PAIR, fields.raw(Field.PAIR));
        }
    }

    static void writeFate(Fate fate, Markets markets, Json out) {
        out.word("state", fate.state());
        if (fate.reason() != null) {
            out.word("reason", fate.reason());
        } else if (fate.outcome() != null) {
            out.word("reason", fate.outcome());
        }
        if (fate.state() == Fate.State.UNKNOWN || fate.state() == Fate.State.REJECTED) {
            return;
        }
        out.word(ACTION, fate.action());
        writePair(fate.pair(), markets, out);
        if (fate.action() == Action.NEW) {
            out.word(SIDE, fate.side());
            if (fate.state() != Fate.State.ACCEPTED) {
                writeOrder(fate.order(), fate.pair(), markets, out);
            }
        } else if (fate.action() == Action.CANCEL || fate.action() == Action.REPLACE) {
            out.number(TARGET_CLIENT_ORDER_ID, fate.target());
        }
    }

    static void writeOrder(OrderState order, int pair, Markets markets, Json out) {
        if (order.price() != 0) {
            out.amount(PRICE, order.price(), markets.tickSize(pair));
        }
        writeProgress(order, pair, markets, out);
    }

    static void writeFill(int pair, Side side, long tradeSeq, boolean maker, long fee, Markets markets, Json out) {
        int asset = markets.pair(pair).receivedAsset(side);
        out.number(TRADE_SEQ, tradeSeq).text(LIQUIDITY, maker ? "maker" : "taker");
        out.amount(FEE, fee, markets.unitSize(asset))
                .text(FEE_ASSET, markets.asset(asset).name());
    }

    static Json writeRebate(int pair, Side side, long rebate, Markets markets, Json out) {
        if (rebate == 0) {
            return out;
        }
        int asset = markets.pair(pair).paidAsset(side);
        return out.amount("rebate", rebate, markets.unitSize(asset))
                .text("rebate_asset", markets.asset(asset).name());
    }

    static void markUncross(boolean inUncross, Json out) {
        if (inUncross) {
            out.flag("uncross", true);
        }
    }

    static Json markReversed(boolean reversed, Json out) {
        return reversed ? out.flag("reversed", true) : out;
    }

    static void writeTerms(int pair, long price, long quantity, Markets markets, Json out) {
        if (price != 0) {
            out.amount(PRICE, price, markets.tickSize(pair));
        }
        out.amount(QUANTITY, quantity, markets.lotSize(pair));
    }

    /** The amounts that an order, a replace or a protect was sent with. */
    static void writeAsked(Request request, int pair, Markets markets, Json out) {
        if (!request.isByAmount()) {
            writeTerms(pair, request.price, request.quantity, markets, out);
        }
        writeConditions(pair, request.conditions(), markets, out);
        writeMaxSpend(pair, request.maxSpend, markets, out);
    }

    static void writeMaxSpend(int pair, long units, Markets markets, Json out) {
        if (units != 0) {
            out.amount("max_spend", units, markets.unitSize(markets.pair(pair).quote()));
        }
    }

    private static void writeConditions(int pair, Conditions conditions, Markets markets, Json out) {
        if (conditions.stopPrice() != 0) {
            out.amount("stop_price", conditions.stopPrice(), markets.tickSize(pair));
        }
        if (conditions.stopLimitPrice() != 0) {
            out.amount("stop_limit_price", conditions.stopLimitPrice(), markets.tickSize(pair));
        }
        if (conditions.trail() != 0) {
            out.amount("trail", conditions.trail(), markets.tickSize(pair));
        } else if (conditions.trailBps() != 0) {
            out.number("trail_bps", conditions.trailBps());
        }
        if (conditions.displayLots() != 0) {
            out.amount("display_quantity", conditions.displayLots(), markets.lotSize(pair));
        }
        writeMaxSpend(pair, conditions.maxSpend(), markets, out);
    }

    private static @Nullable Reason reasonOf(Report report) {
        return report.reason != Reason.REPEATED ? report.reason : report.fate == null ? null : report.fate.reason();
    }

    private static void writePair(int pair, Markets markets, Json out) {
        if (pair != Request.ALL_PAIRS) {
            out.text(PAIR, markets.pair(pair).name());
        }
    }

    private static void writeAccepted(Report report, Markets markets, Json out) {
        Request request = Objects.requireNonNull(report.request);
        out.word(ACTION, request.action);
        if (request.isPriced()) {
            writeAsked(request, report.pair, markets, out);
        }
        if (request.action == Action.CANCEL || request.action == Action.REPLACE) {
            out.number(TARGET_CLIENT_ORDER_ID, request.target);
        }
        if (report.locked == 0) {
            out.text(LOCKED, "0");
        } else if (report.side != null || request.action == Action.QUOTE) {
            Pair pair = markets.pair(report.pair);
            out.amount(
                    LOCKED,
                    report.locked,
                    markets.unitSize(report.side == null ? pair.quote() : pair.paidAsset(report.side)));
        }
        if (report.lockedBase != 0) {
            out.amount(
                    "locked_base",
                    report.lockedBase,
                    markets.unitSize(markets.pair(report.pair).base()));
        }
        writeLabel(request.label().toString(), out);
    }

    private static void writeDenied(Report report, Markets markets, Json out) {
        Reason reason = reasonOf(report);
        if (reason != null) {
            out.word("reason", reason);
        }
        if (report.fate != null) {
            writeFate(
                    report.fate,
                    markets,
                    out.flag("repeated", true).name("status").object());
            out.endObject();
        }
    }

    private static void writeResult(Report report, Markets markets, Json out) {
        if (report.pairSeq == 0) {
            out.word("reason", Objects.requireNonNull(report.outcome)).number("cancelled", report.quantity);
            return;
        }
        out.number(PAIR_SEQ, report.pairSeq).number(TIME_US, report.timeMicros);
        if (report.event == Event.REVERSAL) {
            out.number("trade_time_us", report.tradeTimeMicros);
        }
        if (report.outcome != null) {
            out.word(OUTCOME, report.outcome);
        } else if (report.event != Event.PULLED) {
            writeTerms(report.pair, report.price, report.quantity, markets, out);
        }
        if (report.event == Event.FILL || report.event == Event.REVERSAL) {
            writeFill(
                    report.pair,
                    Objects.requireNonNull(report.side),
                    report.tradeSeq,
                    report.maker,
                    report.fee,
                    markets,
                    out);
            writeRebate(report.pair, report.side, report.rebate, markets, out);
            out.number(HISTORY, markets.listing().historyAt(report.tradeTimeMicros));
        }
        if (report.missed != null) {
            out.flag("missed", true);
            if (report.order == null && report.missed.total() != 0) {
                out.amount(TOTAL, report.missed.total(), markets.lotSize(report.pair));
            }
        }
        if (report.publicId != 0) {
            out.number(PUBLIC_ID, report.publicId);
        }
        if (report.level) {
            out.amount("level_price", report.levelPrice, markets.tickSize(report.pair));
        }
        markUncross(report.inUncross, out);
        if (report.detail != null) {
            out.word("detail", report.detail);
        }
        if (report.removal != null) {
            out.word("removal", report.removal);
        }
        if (report.order != null && report.side != null) {
            writeProgress(report.order, report.pair, markets, out);
        }
    }

    static void writeProgress(OrderState order, int pair, Markets markets, Json out) {
        if (order.total() != 0) {
            out.amount(TOTAL, order.total(), markets.lotSize(pair));
        }
        out.amount(FILLED, order.filled(), markets.lotSize(pair));
        if (!order.conditions().isNone()) {
            writeConditions(pair, order.conditions(), markets, out.word("type", order.type()));
        }
        writeLabel(order.label(), out);
    }

    static void writeLabel(String label, Json out) {
        if (!label.isEmpty()) {
            out.text(LABEL, label);
        }
    }
}
