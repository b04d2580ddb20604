package kestrel.bench.api;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.fix.wire.Fields;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import org.jspecify.annotations.Nullable;

/** Reads one FIX session's messages as the reports of the binary protocol, for the checker. Its ClOrdIDs are numbers, or {@link ClOrdIds}. */
public final class FixReports {
    private static final int RECENT_PAIRS = 1024;

    /** A reused view of part of a value. */
    private static final class Excerpt implements CharSequence {
        private CharSequence whole = "";
        private int from;
        private int to;

        Excerpt of(CharSequence text, int start, int end) {
            whole = text;
            from = start;
            to = end;
            return this;
        }

        @Override
        public int length() {
            return to - from;
        }

        @Override
        public char charAt(int index) {
            return whole.charAt(from + index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return whole.subSequence(from + start, from + end);
        }

        @Override
        public String toString() {
            return subSequence(0, length()).toString();
        }
    }

    private final Markets markets;
    private final ClOrdIds ids;
    private final Consumer<Report> listener;
    private final @Nullable Pair[] recentPairs = new Pair[RECENT_PAIRS];
    private final Excerpt detail = new Excerpt();
    private final Report report = new Report();
    private IntFunction<@Nullable CharSequence> message = _ -> null;
    private long account;
    private int pair;
    private long pairSeq;
    /** The id of a replace that is applied once its order has come to rest or ended. */
    private long replace;

    private long replacedOrder;

    public FixReports(Markets markets, Consumer<Report> listener) {
        this(markets, new ClOrdIds(), listener);
    }

    FixReports(Markets markets, ClOrdIds ids, Consumer<Report> listener) {
        this.markets = markets;
        this.ids = ids;
        this.listener = listener;
    }

    /** Takes an ExecutionReport or an OrderCancelReject, as a function from tag to value. */
    public void read(char type, IntFunction<@Nullable CharSequence> fields) {
        message = fields;
        account = number(FIX44Tags.Account);
        if (type == FIX44MsgTypes.OrderCancelReject) {
            readCancelReject();
            return;
        }
        pair = pairNamed(get(FIX44Tags.Symbol));
        char execType = get(FIX44Tags.ExecType).charAt(0);
        if (execType == '8') {
            deny(request());
            return;
        }
        CharSequence execId = get(FIX44Tags.ExecID);
        int seqAt = indexOf('.', execId, 0) + 1;
        pairSeq = Long.parseLong(execId, seqAt, indexOf('.', execId, seqAt), 10);
        long order = order();
        Side side = get(FIX44Tags.Side).charAt(0) == '1' ? Side.BUY : Side.SELL;
        boolean amended = fields.apply(FIX44Tags.OrigClOrdID) != null;
        if (execType == '0' || amended) {
            accept(markets.pair(pair).paidAsset(side));
        }
        if (amended) {
            replace = request();
            replacedOrder = order;
        }
        boolean maker = execType == 'F' && fill(order, side);
        char status = get(FIX44Tags.OrdStatus).charAt(0);
        if (fields.apply(FIX44Tags.WorkingIndicator) != null) {
            Report resting = event(Event.RESTING, order, side);
            resting.price = markets.ticks(pair, get(FIX44Tags.Price));
            resting.quantity = markets.lots(pair, get(FIX44Tags.LeavesQty));
            listener.accept(resting);
        } else if (status == '2' || status == '4' || status == 'C') {
            end(order, side, status);
        } else {
            return;
        }
        if (replace != 0 && order == replacedOrder && !maker) {
            done(replace, null, Outcome.APPLIED);
            replace = 0;
        }
    }

    /** Takes a BusinessMessageReject, which has neither the request's account nor its pair. */
    void readDenialOf(Request request, IntFunction<@Nullable CharSequence> fields) {
        message = fields;
        account = request.account;
        pair = request.pair;
        deny(request.clientOrderId);
    }

    private long request() {
        return ClOrdIds.requestOf(get(FIX44Tags.ClOrdID));
    }

    private long order() {
        CharSequence clOrdId = get(FIX44Tags.ClOrdID);
        long orderId = number(FIX44Tags.OrderID);
        if (!ClOrdIds.isText(clOrdId)) {
            return orderId;
        }
        long order = ClOrdIds.orderOf(clOrdId);
        if (orderId != ids.orderIdOf(order)) {
            throw new IllegalStateException("the report of " + clOrdId + " has another order's OrderID, " + orderId);
        }
        return order;
    }

    private boolean fill(long order, Side side) {
        Report fill = event(Event.FILL, order, side);
        fill.price = markets.ticks(pair, get(FIX44Tags.LastPx));
        fill.quantity = markets.lots(pair, get(FIX44Tags.LastQty));
        fill.tradeSeq = number(FIX44Tags.SecondaryExecID);
        fill.fee = units(markets.pair(pair).receivedAsset(side), get(FIX44Tags.Commission));
        fill.maker = get(FIX44Tags.LastLiquidityInd).charAt(0) == '1';
        boolean maker = fill.maker;
        ids.onTraded(order);
        listener.accept(fill);
        return maker;
    }

    private void end(long order, Side side, char status) {
        String word = status == '2' ? "FILLED" : "cancelled".contentEquals(get(FIX44Tags.Text)) ? "CANCELLED" : word();
        Report done = event(Event.DONE, order, side);
        boolean removed = word.equals("MASS_CANCEL") || word.equals("DISCONNECT") || word.equals("OPERATOR");
        done.removal = removed ? Removal.valueOf(word) : word.equals("EXPIRY") ? Removal.EXPIRY : null;
        done.outcome = done.removal != null ? done.removal.outcome() : Outcome.valueOf(word);
        listener.accept(done);
    }

    private void readCancelReject() {
        pair = pairNamed(detail("symbol="));
        if (detail("pair_seq=").isEmpty()) {
            deny(request());
            return;
        }
        pairSeq = Long.parseLong(detail("pair_seq=").toString());
        accept(
                detail("asset=").isEmpty()
                        ? 0
                        : markets.asset(detail("asset=").toString()).id());
        done(request(), null, Outcome.valueOf(word()));
    }

    private void accept(int lockedAsset) {
        Report accepted = answer(Event.ACCEPTED, request());
        accepted.locked = units(lockedAsset, detail("locked="));
        listener.accept(accepted);
    }

    private void deny(long id) {
        Reason reason = Reason.valueOf(word());
        Report denial = answer(reason.retryable() ? Event.REFUSED : Event.REJECTED, id);
        denial.reason = reason;
        listener.accept(denial);
    }

    private void done(long id, @Nullable Side side, Outcome outcome) {
        Report done = event(Event.DONE, id, side);
        done.outcome = outcome;
        listener.accept(done);
    }

    private Report answer(Event event, long id) {
        Report answer = event(event, id, null);
        answer.pairSeq = 0;
        return answer;
    }

    private Report event(Event event, long id, @Nullable Side side) {
        report.start(event, account, id, pair);
        report.pairSeq = pairSeq;
        report.side = side;
        return report;
    }

    private long units(int asset, CharSequence amount) {
        return amount.isEmpty() || "0".contentEquals(amount) ? 0 : markets.units(asset, amount);
    }

    /** The first word of Text, as a constant's name. */
    private String word() {
        return detail("").toString().toUpperCase(Locale.ROOT);
    }

    /** What follows the name in Text, up to a space. Empty if the name is not there. */
    private CharSequence detail(String name) {
        CharSequence text = get(FIX44Tags.Text);
        for (int start = 0; start <= text.length() - name.length(); start++) {
            int matched = 0;
            while (matched < name.length() && text.charAt(start + matched) == name.charAt(matched)) {
                matched++;
            }
            if (matched == name.length()) {
                int end = start + matched;
                while (end < text.length() && text.charAt(end) != ' ') {
                    end++;
                }
                return detail.of(text, start + matched, end);
            }
        }
        return detail.of(text, 0, 0);
    }

    /** As {@link Markets#pair(String)}, without making a string. */
    private int pairNamed(CharSequence name) {
        int hash = 0;
        for (int i = 0; i < name.length(); i++) {
            hash = 31 * hash + name.charAt(i);
        }
        int slot = hash & (RECENT_PAIRS - 1);
        Pair known = recentPairs[slot];
        if (known == null || !known.name().contentEquals(name)) {
            known = markets.pair(name.toString());
            recentPairs[slot] = known;
        }
        return known.id();
    }

    private static int indexOf(char wanted, CharSequence text, int from) {
        int at = from;
        while (text.charAt(at) != wanted) {
            at++;
        }
        return at;
    }

    private long number(int tag) {
        CharSequence text = get(tag);
        long number = Fields.parse(text);
        if (number < 0) {
            throw new IllegalStateException("tag " + tag + " of a report is no number: " + text);
        }
        return number;
    }

    private CharSequence get(int tag) {
        CharSequence value = message.apply(tag);
        if (value == null) {
            throw new IllegalStateException("a report lacks tag " + tag);
        }
        return value;
    }
}
