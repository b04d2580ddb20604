package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.BitSet;
import java.util.List;
import kestrel.client.Markets;
import kestrel.fix.QuoteMessage.Part;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.fix.wire.Support;
import kestrel.protocol.Action;
import kestrel.protocol.OrderField;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/**
 * A MassQuote or a QuoteCancel on its way, which funds takes a pair at a time. It is answered once every part has been.
 *
 * <p>A copy of an accepted quote ends as too late. Each part is marked once, so a copy that is denied can be answered with its first's
 * fate. One whose first never came has prices from before an outage, and the client may have cancelled everything since. So it fails as
 * stale, and only pulls.
 */
final class QuoteEntry {
    private final Ticket ticket;
    private final List<Part> parts;
    private final @Nullable Reason[] denials;
    private final BitSet unanswered = new BitSet();

    private QuoteEntry(Ticket ticket, List<Part> parts) {
        this.ticket = ticket;
        this.parts = parts;
        denials = new Reason[parts.size()];
        unanswered.set(0, parts.size());
    }

    /** @param protectUntil after when funds may have forgotten an earlier copy's protect, or zero */
    static QuoteEntry read(Fields message, Ticket ticket, Markets markets, MessageStore store, long protectUntil) {
        Support.check(message);
        boolean cancels = ticket.is(FIX44MsgTypes.QuoteCancel);
        QuoteMessage entries = new QuoteMessage(message, markets, cancels ? FIX44Tags.Symbol : FIX44Tags.QuoteEntryID);
        boolean cancelsAll = cancels && message.choice(FIX44Tags.QuoteCancelType, "14") == '4';
        if (cancelsAll == message.has(FIX44Tags.Symbol)) {
            throw new InvalidField(FIX44Tags.Symbol, cancelsAll ? Fault.VALUE : Fault.MISSING);
        } else if (cancelsAll) {
            store.quoted
                    .pairsOf(ticket.account)
                    .forEach(pair -> entries.name(markets.pair(pair).name()));
        }
        List<Part> parts = entries.parts(ticket);
        for (Part part : parts) {
            Request request = part.request();
            if (request.action == Action.PROTECT) {
                request.withOnce().withValidUntil(protectUntil);
            } else {
                request.withOnce().with(OrderField.ID_APART, Quotes.APART);
                request.withOrigin(store.incoming.predatesOrigins(ticket.seq) ? 0 : ticket.origin);
                Quotes.failIfPlacing(request, ticket.possDup ? Reason.STALE : null);
            }
        }
        return new QuoteEntry(ticket, parts);
    }

    List<Request> requests() {
        return parts.stream().map(Part::request).toList();
    }

    boolean placesLevels() {
        return parts.stream().anyMatch(part -> part.request().placesLevels());
    }

    /** Notes the pairs that it quotes. A quote for which the session has no room fails. */
    void noteIn(QuotedPairs quoted) {
        for (Part part : parts) {
            Request quote = part.request();
            if (quote.placesLevels() && !quoted.add(quote)) {
                Quotes.fail(quote, Reason.TOO_MANY_ORDERS);
            }
        }
    }

    boolean isAnswered() {
        return unanswered.isEmpty();
    }

    /** @param first the fate of the part's first copy, which stands in for a denial. If that was accepted, its shard reports it */
    void onAnswer(Request answered, @Nullable Reason denial, Fate first, QuotedPairs quoted, Markets markets) {
        boolean isRepeat = first.state() != Fate.State.UNKNOWN;
        for (int i = unanswered.nextSetBit(0); i >= 0; i = unanswered.nextSetBit(i + 1)) {
            Request request = parts.get(i).request();
            if (isAnswerTo(parts.get(i), answered, markets)) {
                unanswered.clear(i);
                denials[i] = isRepeat ? first.reason() : denial;
                if (request.placesLevels()) {
                    quoted.onDecided(request, denial == null);
                }
                return;
            }
        }
    }

    /** Funds moves a pull to its pair's latest id. The answer has that id if the shard's result came ahead of funds' own word. */
    private static boolean isAnswerTo(Part part, Request answered, Markets markets) {
        return part.request().action == answered.action
                && (part.request().pair == answered.pair
                        || (answered.pair >= 0
                                && markets.pair(answered.pair).name().equals(part.symbol())));
    }

    void tell(MessageStore store) {
        Reason ofQuote = null;
        boolean anyTaken = false;
        for (int i = 0; i < denials.length; i++) {
            Reason denial = denials[i];
            if (denial != null) {
                store.send(QuoteReports.denial(ticket, parts.get(i), denial));
            }
            // A protect that is taken changes no price.
            if (parts.get(i).request().action == Action.QUOTE) {
                ofQuote = denial;
                anyTaken |= denial == null;
            }
        }
        store.send(QuoteReports.acknowledgement(ticket, anyTaken ? null : ofQuote));
    }
}
