package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SecurityTradingStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import kestrel.client.Markets;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Words;
import kestrel.protocol.client.Notice;
import org.jspecify.annotations.Nullable;

/**
 * Builds the FIX messages that a session gets without asking: a pair's trading status, and news of the venue. It
 * remembers what each pair's last one said, since halts and pauses come by different logs, in either order.
 */
final class StatusMessages {
    static final String GAP = "gap";
    static final String GAP_CLOSED = "gap_closed";
    static final String CURSOR_EXPIRED = "cursor_expired";
    static final String PHASES_MISSED = "phases_missed";

    // By pair, the last that this connection was told. They come by different logs, so either may be the later.
    private final Map<Integer, Notice.PairChanged> lastTerms = new HashMap<>();
    private final Map<Integer, Notice.PhaseChanged> lastPhase = new HashMap<>();

    static PlainMessage news(String headline, String text) {
        return withText(new PlainMessage(FIX44MsgTypes.News), headline, text);
    }

    PlainMessage of(Notice notice, Markets markets, Function<Pair, PairState> shown) {
        return switch (notice) {
            case Notice.PairChanged changed -> securityStatus(changed, shown.apply(changed.pair()), markets);
            case Notice.PhaseChanged changed -> securityStatus(changed, markets);
            case Notice.Transferred transfer ->
                withText(
                        new PlainMessage(FIX44MsgTypes.News).putTime(FIX44Tags.OrigTime, transfer.timeMicros()),
                        "transfer",
                        "account=" + transfer.account()
                                + " asset=" + markets.asset(transfer.asset()).name()
                                + " amount=" + markets.amountText(transfer.asset(), transfer.units())
                                + " reference=" + PlainMessage.escaped(transfer.reference()));
        };
    }

    static int statusOf(PairState state) {
        return switch (state) {
            case OPEN -> SecurityTradingStatusValues.ReadyToTrade;
            case POST_ONLY, AUCTION -> SecurityTradingStatusValues.PreOpen;
            case CANCEL_ONLY, HALTED -> SecurityTradingStatusValues.TradingHalt;
            case DELISTED, RELISTED -> SecurityTradingStatusValues.NotAvailableForTrading;
            case OTHER -> SecurityTradingStatusValues.UnknownOrInvalid;
        };
    }

    private PlainMessage securityStatus(Notice.PairChanged changed, PairState shown, Markets markets) {
        Pair pair = changed.pair();
        PlainMessage message = new PlainMessage(FIX44MsgTypes.SecurityStatus)
                .put(FIX44Tags.Symbol, pair.name())
                .put(FIX44Tags.UnsolicitedIndicator, 'Y');
        String text = Words.of(changed.change());
        lastTerms.put(pair.id(), changed);
        if (changed.change() == Notice.Change.STATE && shown != pair.state()) {
            // An earlier halt may have been told after the pause's own notice.
            message.put(FIX44Tags.SecurityTradingStatus, (long) statusOf(shown));
        } else if (shown == pair.state() && !mayBePaused(changed)) {
            boolean reopened = changed.change() == Notice.Change.STATE && pair.state() == PairState.OPEN;
            message.put(FIX44Tags.SecurityTradingStatus, (long)
                    (reopened ? SecurityTradingStatusValues.Resume : statusOf(pair.state())));
            text += " state=" + Words.of(pair.state());
        }
        if (changed.change() == Notice.Change.RELISTED) {
            text += " tick_size=" + markets.priceText(pair.id(), 1) + " lot_size=" + markets.quantityText(pair.id(), 1);
        }
        return message.putTime(FIX44Tags.TransactTime, changed.timeMicros())
                .put(
                        FIX44Tags.Text,
                        text + " maker_fee_bps=" + pair.makerFeeBps() + " taker_fee_bps=" + pair.takerFeeBps());
    }

    /** Whether the session may have been told of a later halt, which an old change of phase must not take back. */
    private boolean isHaltedSince(Notice.PhaseChanged changed, Markets markets) {
        Notice.PairChanged told = lastTerms.get(changed.change().pair());
        Pair terms = told == null ? markets.pair(changed.change().pair()) : told.pair();
        return (told == null || told.timeMicros() >= changed.timeMicros())
                && statusOf(terms.state()) == SecurityTradingStatusValues.TradingHalt;
    }

    /** A pair's terms do not show a pause. Where there may be one, only its shard's notices say whether it trades. */
    private boolean mayBePaused(Notice.PairChanged changed) {
        Pair pair = changed.pair();
        Notice.PhaseChanged phase = lastPhase.get(pair.id());
        boolean keepsItsPhase = changed.change() == Notice.Change.FEES || changed.change() == Notice.Change.TERMS;
        return Phase.mayBePaused(pair)
                && (keepsItsPhase
                        || (phase != null
                                && phase.change().kind().after(Phase.CONTINUOUS).collects()));
    }

    private PlainMessage securityStatus(Notice.PhaseChanged changed, Markets markets) {
        PhaseChange change = changed.change();
        int pair = change.pair();
        if (change.kind() != PhaseChange.Kind.REFERENCE) {
            lastPhase.put(pair, changed);
        }
        int status = switch (change.kind()) {
            case AUCTION, BREAKER -> SecurityTradingStatusValues.PreOpen;
            case SUSPENDED -> SecurityTradingStatusValues.TradingHalt;
            case DELISTED -> statusOf(PairState.DELISTED);
            case RELISTED -> statusOf(markets.pair(pair).state());
            case REFERENCE -> SecurityTradingStatusValues.PriceIndication;
            case UNCROSS ->
                markets.pair(pair).state() == PairState.POST_ONLY
                        ? SecurityTradingStatusValues.PreOpen
                        : SecurityTradingStatusValues.Resume;
        };
        if (change.kind() != PhaseChange.Kind.REFERENCE
                && change.kind() != PhaseChange.Kind.DELISTED
                && isHaltedSince(changed, markets)) {
            status = SecurityTradingStatusValues.TradingHalt;
        }
        return new PlainMessage(FIX44MsgTypes.SecurityStatus)
                .put(FIX44Tags.Symbol, markets.pair(pair).name())
                .put(FIX44Tags.UnsolicitedIndicator, 'Y')
                .put(FIX44Tags.SecurityTradingStatus, (long) status)
                .putTime(FIX44Tags.TransactTime, changed.timeMicros())
                .put(
                        FIX44Tags.Text,
                        Words.of(change.kind()) + " pair_seq=" + change.pairSeq()
                                + (change.price() == 0 ? "" : " price=" + markets.priceText(pair, change.price()))
                                + (change.volume() == 0 ? "" : " volume=" + markets.quantityText(pair, change.volume()))
                                + (change.endsAtMicros() == 0 ? "" : " ends_at_us=" + change.endsAtMicros()));
    }

    private static PlainMessage withText(PlainMessage news, String headline, String text) {
        return news.put(FIX44Tags.Headline, headline)
                .put(FIX44Tags.NoLinesOfText, 1L)
                .put(FIX44Tags.Text, text);
    }

    /** An engine that resets at every Logon is never refused, so it hears of a restore in this way. */
    static @Nullable PlainMessage newsOfHistory(MessageStore store, Listing listing) {
        long history = listing.history();
        if (store.isNew()) {
            return history == History.FIRST
                    ? null
                    : news("history", "history=" + history + "; this session starts in it");
        }
        return store.history() == history ? null : news("history_ended", History.ended(store.history(), listing));
    }
}
