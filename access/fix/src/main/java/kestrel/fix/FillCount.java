package kestrel.fix;

import java.time.Duration;
import java.util.function.Consumer;
import kestrel.client.Report;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import org.jspecify.annotations.Nullable;

/** Adds up the ledger's fills under the id of a reversed trade's order, from the newest back to that trade. */
final class FillCount {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /**
     * @param since with the trade's own
     * @param mostBefore the largest long, unless the account's first fill has been read
     */
    record Lots(long since, long mostBefore) {}

    private final VenueSession venue;
    private final Report reversal;
    private final Consumer<@Nullable Lots> sequel;
    private long since;
    private long before;
    private int rowsLeft;
    private boolean hasTrade;
    private boolean isAbandoned;

    /** The sequel gets null if the ledger cannot tell. */
    FillCount(VenueSession venue, Report reversal, int mostRows, Consumer<@Nullable Lots> sequel) {
        this.venue = venue;
        this.reversal = reversal;
        this.sequel = sequel;
        rowsLeft = mostRows;
    }

    void start() {
        read(FillsMark.NEWEST);
    }

    void abandon() {
        isAbandoned = true;
    }

    private void read(FillsMark from) {
        if (isAbandoned) {
            return;
        }
        var call = venue.client().fills(reversal.account, Math.min(rowsLeft, AccountCall.ReadFills.MAX_ROWS), from);
        venue.then(Answer.ofRead(call), answer -> {
            if (isAbandoned) {
                return;
            }
            if (answer.value() != null) {
                add(answer.value());
            } else if (answer.denial() == Reason.OVERLOADED) {
                // A gateway runs only a few searches at once, and the key's other sessions have the same question.
                venue.then(venue.pause(RETRY_DELAY), _ -> read(from));
            } else {
                sequel.accept(null);
            }
        });
    }

    private void add(AccountReply.Fills page) {
        for (Fill fill : page.rows()) {
            if (fill.pair() == reversal.pair && fill.clientOrderId() == reversal.clientOrderId) {
                hasTrade |= fill.tradeSeq() == reversal.tradeSeq;
                if (fill.tradeSeq() >= reversal.tradeSeq) {
                    since = plus(since, fill.quantity());
                } else {
                    before = plus(before, fill.quantity());
                }
            }
        }
        FillsMark next = page.next();
        rowsLeft -= page.rows().size();
        if (hasTrade) {
            sequel.accept(new Lots(since, next == null ? before : Long.MAX_VALUE));
        } else if (next != null && rowsLeft > 0) {
            read(next);
        } else {
            sequel.accept(null);
        }
    }

    private static long plus(long sum, long lots) {
        return sum + lots < 0 ? Long.MAX_VALUE : sum + lots;
    }
}
