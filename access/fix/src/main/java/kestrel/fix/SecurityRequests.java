package kestrel.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SecurityRequestResultValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.client.Client;
import kestrel.client.Markets;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Support;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Reason;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Words;
import kestrel.protocol.client.Notice;

/** Answers SecurityListRequest and SecurityStatusRequest. The questions that come during one read of the venue share the next. */
final class SecurityRequests {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int PAIRS_PER_MESSAGE = 10;

    /** Every answer is stored, so a short request for all pairs must not be multiplied without bound. */
    private static final int MAX_WAITING_PAIRS = 4096;

    private record Question(Ticket ticket, Runnable done) {}

    private final VenueSession venue;
    private final MessageStore store;
    private final Rejects rejects;
    private final List<Question> waiting = new ArrayList<>();

    /** By pair, the pause's end or zero, as told during the read. An answer must not take back newer news. */
    private final Map<Integer, Long> toldMeanwhile = new HashMap<>();

    private int waitingPairs;
    private boolean reading;

    SecurityRequests(VenueSession venue, MessageStore store, Rejects rejects) {
        this.venue = venue;
        this.store = store;
        this.rejects = rejects;
    }

    static boolean answers(Ticket ticket) {
        return ticket.is(FIX44MsgTypes.SecurityListRequest) || ticket.is(FIX44MsgTypes.SecurityStatusRequest);
    }

    /** {@code done} runs in a later turn, unless this throws. */
    void ask(Fields message, Ticket ticket, Runnable done) {
        Support.check(message);
        if (ticket.is(FIX44MsgTypes.SecurityListRequest)) {
            ticket.statusRequestId = message.text(FIX44Tags.SecurityReqID);
            ticket.symbol = message.choice(FIX44Tags.SecurityListRequestType, "04") == '0'
                    ? message.text(FIX44Tags.Symbol)
                    : Support.symbolOf(message);
        } else {
            ticket.statusRequestId = message.text(FIX44Tags.SecurityStatusReqID);
            ticket.symbol = message.text(FIX44Tags.Symbol);
        }
        if (ticket.statusRequestId.length() > RequestOptions.MAX_LABEL_CHARS) {
            throw new Denied(Reason.BAD_ID);
        }
        ticket.clOrdId = ticket.statusRequestId;
        if (waitingPairs >= MAX_WAITING_PAIRS) {
            throw new Denied(Reason.RESULTS_PENDING);
        }
        waitingPairs += ticket.symbol.isEmpty()
                ? venue.client().markets().listing().pairs().size()
                : 1;
        waiting.add(new Question(ticket, done));
        readIfWanted();
    }

    void onNotice(Notice notice) {
        if (reading
                && notice instanceof Notice.PhaseChanged(long _, PhaseChange change)
                && change.kind() != PhaseChange.Kind.REFERENCE) {
            toldMeanwhile.put(change.pair(), change.endsAtMicros());
        }
    }

    private void readIfWanted() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        List<Question> questions = List.copyOf(waiting);
        waiting.clear();
        waitingPairs = 0;
        toldMeanwhile.clear();
        reading = true;
        Client client = venue.client();
        venue.then(
                venue.within(PATIENCE, client.latestMarkets().thenCombine(client.pauses(), (_, all) -> all)), read -> {
                    for (Question question : questions) {
                        if (read.value() == null) {
                            rejects.deny(question.ticket, requireNonNull(read.denial()));
                        } else {
                            answer(question.ticket, client.markets(), read.value());
                        }
                        question.done.run();
                    }
                    reading = false;
                    readIfWanted();
                });
    }

    private void answer(Ticket ticket, Markets markets, Map<Integer, Long> pauses) {
        List<Pair> pairs = markets.listing().latestPairs();
        if (!ticket.symbol.isEmpty()) {
            int id = markets.pairOrCode(ticket.symbol);
            pairs = id >= 0 ? List.of(markets.pair(id)) : List.of();
        }
        if (ticket.is(FIX44MsgTypes.SecurityListRequest)) {
            sendList(ticket, pairs, markets.listing(), pauses);
        } else if (pairs.isEmpty()) {
            rejects.deny(ticket, Reason.UNKNOWN_PAIR);
        } else {
            Pair pair = pairs.getFirst();
            store.send(new PlainMessage(FIX44MsgTypes.SecurityStatus)
                    .put(FIX44Tags.SecurityStatusReqID, ticket.statusRequestId)
                    .put(FIX44Tags.Symbol, pair.name())
                    .put(FIX44Tags.UnsolicitedIndicator, 'N')
                    .put(FIX44Tags.SecurityTradingStatus, (long) StatusMessages.statusOf(stateOf(pair, pauses)))
                    .put(FIX44Tags.Text, termsOf(pair, markets.listing(), pauses)));
        }
    }

    private void sendList(Ticket ticket, List<Pair> pairs, Listing listing, Map<Integer, Long> pauses) {
        if (pairs.isEmpty()) {
            store.send(listHead(ticket, SecurityRequestResultValues.NoInstrumentsFound, 0, 0));
        }
        for (int first = 0; first < pairs.size(); first += PAIRS_PER_MESSAGE) {
            int end = Math.min(pairs.size(), first + PAIRS_PER_MESSAGE);
            PlainMessage part = listHead(ticket, SecurityRequestResultValues.ValidRequest, end, pairs.size())
                    .put(FIX44Tags.NoRelatedSym, (long) end - first);
            for (Pair pair : pairs.subList(first, end)) {
                String lot = listing.lotSize(pair).toPlainString();
                part.put(FIX44Tags.Symbol, pair.name())
                        .put(
                                FIX44Tags.Currency,
                                listing.assets().get(pair.base()).name())
                        .put(FIX44Tags.RoundLot, lot)
                        .put(FIX44Tags.MinTradeVol, lot)
                        .put(FIX44Tags.Text, termsOf(pair, listing, pauses));
            }
            store.send(part);
        }
    }

    private static PlainMessage listHead(Ticket ticket, long result, int listed, long total) {
        return new PlainMessage(FIX44MsgTypes.SecurityList)
                .put(FIX44Tags.SecurityReqID, ticket.statusRequestId)
                .put(FIX44Tags.SecurityResponseID, ticket.seq + "." + listed)
                .put(FIX44Tags.SecurityRequestResult, result)
                .put(FIX44Tags.TotNoRelatedSym, total)
                .put(FIX44Tags.LastFragment, listed == total ? 'Y' : 'N');
    }

    /** FIX 4.4 has no field for most of these, not even for the tick. */
    private String termsOf(Pair pair, Listing listing, Map<Integer, Long> pauses) {
        long pauseEnd = pauseEndOf(pair, pauses);
        return "state=" + Words.of(stateOf(pair, pauses))
                + " base=" + listing.assets().get(pair.base()).name()
                + " quote=" + listing.assets().get(pair.quote()).name()
                + " tick_size=" + listing.tickSize(pair).toPlainString()
                + " lot_size=" + listing.lotSize(pair).toPlainString()
                + " maker_fee_bps=" + pair.makerFeeBps()
                + " taker_fee_bps=" + pair.takerFeeBps()
                + " market_band_bps=" + pair.marketBandBps()
                + " collar_bps=" + pair.protection().collarBps()
                + " min_value=" + listing.minValue(pair).toPlainString()
                + " max_quantity=" + listing.maxQuantity(pair).toPlainString()
                + " breaker_bps=" + pair.protection().breaker().bps()
                + (pauseEnd == 0 ? "" : " paused_until_us=" + pauseEnd);
    }

    private PairState stateOf(Pair pair, Map<Integer, Long> pauses) {
        return Phase.shown(
                pair,
                toldMeanwhile.containsKey(pair.id()) ? pauseEndOf(pair, pauses) != 0 : pauses.containsKey(pair.id()));
    }

    private long pauseEndOf(Pair pair, Map<Integer, Long> pauses) {
        return toldMeanwhile.getOrDefault(pair.id(), pauses.getOrDefault(pair.id(), 0L));
    }
}
