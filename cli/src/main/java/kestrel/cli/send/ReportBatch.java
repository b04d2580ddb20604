package kestrel.cli.send;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Detail;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Events that one thread notes as plain numbers, and another turns into rows of a reports file. */
final class ReportBatch {
    static final String HEADER =
            "time_us,account,client_order_id,event,reason,pair,pair_seq,side,price,quantity,trade_seq,liquidity,fee,locked,history,detail,level_price,locked_base,rebate,public_id";
    static final int CAPACITY = 4096;

    private static final int WIDTH = 14;
    /** In place of a pair that is not listed. */
    private static final int UNLISTED = Integer.MIN_VALUE;

    /** In place of an event. */
    private static final int PHASE = 0xFF;

    private static final Event[] EVENTS = Event.values();
    /** In place of a detail's code. */
    private static final int IN_UNCROSS = -1;

    /** A removal's code is its ordinal, counted down from this. */
    private static final int FIRST_REMOVAL = -2;

    private static final List<String> REMOVAL_WORDS = words(Removal.values());

    private static final Side[] SIDES = Side.values();
    private static final List<String> EVENT_WORDS = words(EVENTS);
    private static final List<String> SIDE_WORDS = words(SIDES);
    private static final List<String> REASON_WORDS = words(Reason.values());
    private static final List<String> OUTCOME_WORDS = words(Outcome.values());

    private static final List<String> DETAIL_WORDS = words(Detail.values());
    private static final List<String> PHASE_WORDS = words(PhaseChange.Kind.values());

    private final long[] fields = new long[CAPACITY * WIDTH];
    private final ArrayDeque<String> unlistedPairs = new ArrayDeque<>();
    private final ByteArrayOutputStream text = new ByteArrayOutputStream();
    private final CsvOutput out = CsvOutput.toMemory(text);
    private final Listing listing;
    private final Columns columns;
    private int end;

    ReportBatch(Listing listing) {
        this.listing = listing;
        columns = new Columns(listing, out);
    }

    int pairs() {
        return listing.pairs().size();
    }

    boolean isEmpty() {
        return end == 0;
    }

    boolean isFull() {
        return end == fields.length;
    }

    void add(long timeMicros, Report report) {
        add(timeMicros, report, report.pair);
    }

    /** For a report with no amounts. */
    void addUnlisted(long timeMicros, Report report, String pair) {
        unlistedPairs.add(pair);
        add(timeMicros, report, UNLISTED);
    }

    void add(long timeMicros, PhaseChange change) {
        int at = end;
        end += WIDTH;
        fields[at] = (long) change.pair() << 32 | change.kind().ordinal() << 16 | PHASE << 8;
        fields[at + 1] = timeMicros;
        fields[at + 4] = change.pairSeq();
        fields[at + 5] = change.price();
        fields[at + 6] = change.volume();
    }

    /** Empties the batch. The rows last until the next call. */
    ByteArrayOutputStream format() {
        text.reset();
        for (int at = 0; at < end; at += WIDTH) {
            if (((int) fields[at] >> 8 & 0xFF) == PHASE) {
                formatPhase(at);
            } else {
                formatRow(at);
            }
        }
        end = 0;
        out.flush();
        return text;
    }

    private void add(long timeMicros, Report report, int pair) {
        int at = end;
        end += WIDTH;
        fields[at] = (long) pair << 32
                | (long) code(report.reason) << 24
                | code(report.outcome) << 16
                | report.event.ordinal() << 8
                | code(report.side) << 1
                | (report.maker ? 1 : 0);
        fields[at + 1] = timeMicros;
        fields[at + 2] = report.account;
        fields[at + 3] = report.clientOrderId;
        fields[at + 4] = report.pairSeq;
        fields[at + 5] = report.price;
        fields[at + 6] = report.quantity;
        fields[at + 7] = report.tradeSeq;
        fields[at + 8] = report.event == Event.FILL ? report.fee : report.locked;
        fields[at + 9] = report.timeMicros;
        fields[at + 10] = report.inUncross
                ? IN_UNCROSS
                : report.removal != null ? FIRST_REMOVAL - report.removal.ordinal() : code(report.detail);
        fields[at + 11] = report.event == Event.ACCEPTED ? report.lockedBase : report.levelPrice;
        fields[at + 12] = report.rebate;
        fields[at + 13] = report.publicId;
    }

    /** It is of no account and no order, so both are zero. */
    private void formatPhase(int at) {
        int pair = (int) (fields[at] >> 32);
        out.number(fields[at + 1]).number(0).number(0).text("phase");
        out.text(PHASE_WORDS.get((int) fields[at] >> 16 & 0xFF))
                .text(listing.pairs().get(pair).name());
        out.number(fields[at + 4]).empty();
        columns.price(pair, fields[at + 5]);
        (fields[at + 6] == 0 ? out.empty() : columns.quantity(pair, fields[at + 6]))
                .empty(10)
                .endRow();
    }

    private void formatRow(int at) {
        long kinds = fields[at];
        int pairId = (int) (kinds >> 32);
        Event event = EVENTS[(int) kinds >> 8 & 0xFF];
        int sideCode = (int) kinds >> 1 & 0x7F;
        Side side = sideCode == 0 ? null : SIDES[sideCode - 1];
        long pairSeq = fields[at + 4];
        long quantity = fields[at + 6];
        long amount = fields[at + 8];
        // A mass cancel of all pairs has no amounts, so any pair's grid serves.
        Pair pair = listing.pairs().get(Math.max(0, pairId));

        out.number(fields[at + 1]).number(fields[at + 2]).number(fields[at + 3]);
        out.text(EVENT_WORDS.get(event.ordinal())).text(why((int) kinds >>> 24, (int) kinds >> 16 & 0xFF));
        out.text(pairId == UNLISTED ? unlistedPairs.remove() : pairId == Request.ALL_PAIRS ? "" : pair.name());
        var _ = pairSeq == 0 ? out.empty() : out.number(pairSeq);
        out.text(side == null ? "" : SIDE_WORDS.get(side.ordinal()));
        columns.price(pair.id(), fields[at + 5]);
        var _ = event == Event.DONE || quantity == 0 ? out.empty() : columns.quantity(pair.id(), quantity);
        if (event == Event.FILL && side != null) {
            out.number(fields[at + 7]).text((kinds & 1) != 0 ? "maker" : "taker");
            columns.amount(pair.receivedAsset(side), amount);
        } else {
            out.empty(3);
        }
        if (event != Event.ACCEPTED) {
            out.empty();
        } else if (side == null) {
            // Only a quote's bids lock anything without a side.
            columns.amount(pair.quote(), amount);
        } else {
            columns.amount(pair.paidAsset(side), amount);
        }
        var _ = event == Event.FILL ? columns.history(fields[at + 9]) : out.empty();
        int detail = (int) fields[at + 10];
        out.text(
                switch (detail) {
                    case 0 -> "";
                    case IN_UNCROSS -> "uncross";
                    default -> detail < 0 ? REMOVAL_WORDS.get(FIRST_REMOVAL - detail) : DETAIL_WORDS.get(detail - 1);
                });
        long ofQuote = fields[at + 11];
        if (event == Event.ACCEPTED && ofQuote != 0) {
            out.empty();
            columns.amount(pair.base(), ofQuote);
        } else {
            columns.price(pair.id(), ofQuote).empty();
        }
        var _ = event == Event.FILL && side != null
                ? columns.amount(pair.paidAsset(side), fields[at + 12])
                : out.empty();
        (event == Event.RESTING || fields[at + 13] != 0 ? out.number(fields[at + 13]) : out.empty()).endRow();
    }

    private static int code(@Nullable Enum<?> value) {
        return value == null ? 0 : value.ordinal() + 1;
    }

    private static String why(int reasonCode, int outcomeCode) {
        if (reasonCode != 0) {
            return REASON_WORDS.get(reasonCode - 1);
        }
        return outcomeCode == 0 ? "" : OUTCOME_WORDS.get(outcomeCode - 1);
    }

    private static List<String> words(Enum<?>[] values) {
        return Arrays.stream(values).map(Words::of).toList();
    }
}
