package kestrel.cli;

import java.util.Arrays;
import java.util.List;
import kestrel.cli.input.OrderRow;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.Step;
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;

/** The rows of a reports file. */
final class ReportFile {
    static final String HEADER =
            "time_us,account,client_order_id,event,reason,pair,pair_seq,side,price,quantity,trade_seq,liquidity,fee,locked";

    private static final List<String> EVENTS = words(Event.values());
    private static final List<String> SIDES = words(Side.values());
    private static final List<String> REASONS = words(Reason.values());
    private static final List<String> OUTCOMES = words(Outcome.values());

    private final CsvOutput out;
    private final Listing listing;
    private final List<Step> ticks;
    private final List<Step> lots;
    private final List<Step> units;
    private final Report rejection = new Report();

    ReportFile(CsvOutput out, Listing listing) {
        this.out = out;
        this.listing = listing;
        ticks = Step.ticks(listing);
        lots = Step.lots(listing);
        units = Step.units(listing);
    }

    void write(long timeMicros, Report report) {
        write(
                timeMicros,
                report,
                report.pair == Request.ALL_PAIRS
                        ? ""
                        : listing.pairs().get(report.pair).name());
    }

    /** For a row that was rejected before it could be sent. */
    void writeRejection(long timeMicros, OrderRow row) {
        boolean listed = row.rejection != Reason.UNKNOWN_PAIR;
        rejection.event = Event.REJECTED;
        rejection.reason = row.rejection;
        rejection.account = row.request.account;
        rejection.clientOrderId = row.request.clientOrderId;
        rejection.pair = row.request.pair;
        rejection.side = row.request.action == Action.NEW ? row.request.side : null;
        rejection.price = listed ? row.request.price : 0;
        rejection.quantity = listed ? row.request.quantity : 0;
        write(
                timeMicros,
                rejection,
                listed ? listing.pairs().get(rejection.pair).name() : row.unknownPair);
    }

    void flush() {
        out.flush();
    }

    private void write(long timeMicros, Report report, String pairName) {
        // A mass cancel of all pairs has no amounts, so any pair's grid serves.
        Pair pair = listing.pairs().get(Math.max(0, report.pair));
        Side side = report.side;
        out.number(timeMicros).number(report.account).number(report.clientOrderId);
        out.text(EVENTS.get(report.event.ordinal())).text(reason(report)).text(pairName);
        unlessZero(report.pairSeq, Step.ONE);
        out.text(side == null ? "" : SIDES.get(side.ordinal()));
        unlessZero(report.price, ticks.get(pair.id()));
        unlessZero(report.event == Event.DONE ? 0 : report.quantity, lots.get(pair.id()));
        if (report.event == Event.FILL && side != null) {
            out.number(report.tradeSeq).text(report.maker ? "maker" : "taker");
            out.multiple(report.fee, units.get(pair.receivedAsset(side)));
        } else {
            out.empty().empty().empty();
        }
        if (report.event != Event.ACCEPTED) {
            out.empty();
        } else if (side == null) {
            out.number(report.locked);
        } else {
            out.multiple(report.locked, units.get(pair.paidAsset(side)));
        }
        out.endRow();
    }

    private void unlessZero(long count, Step step) {
        if (count == 0) {
            out.empty();
        } else {
            out.multiple(count, step);
        }
    }

    private static String reason(Report report) {
        if (report.reason != null) {
            return REASONS.get(report.reason.ordinal());
        }
        return report.outcome == null ? "" : OUTCOMES.get(report.outcome.ordinal());
    }

    private static List<String> words(Enum<?>[] values) {
        return Arrays.stream(values).map(Words::of).toList();
    }
}
