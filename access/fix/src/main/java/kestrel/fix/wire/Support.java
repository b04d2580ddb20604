package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.fix.wire.InvalidField.Fault;
import org.jspecify.annotations.Nullable;

/**
 * The standard fields that a request may have: those that the venue acts on, those that only describe it, and those whose value asks
 * for what the venue does anyway. Any other is rejected, so a field that nobody has thought of is never ignored.
 */
public final class Support {
    /** A group without entries says nothing. */
    private static final List<String> NO_ENTRIES = List.of("0");

    private static final String NO_SYMBOL = "[N/A]";

    /** Of an order or a replace. */
    private static final Support ORDER = new Support()
            .acts(
                    FIX44Tags.ClOrdID,
                    FIX44Tags.OrigClOrdID,
                    FIX44Tags.OrderID,
                    FIX44Tags.Account,
                    FIX44Tags.Symbol,
                    FIX44Tags.Side,
                    FIX44Tags.OrderQty,
                    FIX44Tags.CashOrderQty,
                    FIX44Tags.OrdType,
                    FIX44Tags.Price,
                    FIX44Tags.StopPx,
                    FIX44Tags.MaxFloor,
                    FIX44Tags.PegOffsetValue,
                    FIX44Tags.PegOffsetType,
                    FIX44Tags.Currency,
                    FIX44Tags.TimeInForce,
                    FIX44Tags.ExpireTime,
                    FIX44Tags.ValidUntilTime,
                    FIX44Tags.ExecInst)
            .describesParties()
            .describes(
                    FIX44Tags.ClOrdLinkID,
                    FIX44Tags.AccountType,
                    FIX44Tags.TradeOriginationDate,
                    FIX44Tags.HandlInst,
                    FIX44Tags.PrevClosePx,
                    FIX44Tags.ComplianceID,
                    FIX44Tags.SolicitedFlag,
                    FIX44Tags.OrderCapacity,
                    FIX44Tags.OrderRestrictions,
                    FIX44Tags.CustOrderCapacity,
                    FIX44Tags.ClearingFeeIndicator,
                    FIX44Tags.MoneyLaunderingStatus)
            .only(FIX44Tags.ExDestination, Kestrel.TRADING_COMP_ID)
            // Per unit; units; regular or cash; cash; regular.
            .only(FIX44Tags.PriceType, "2")
            .only(FIX44Tags.QtyType, "0")
            .only(FIX44Tags.SettlType, "0", "1")
            .only(FIX44Tags.CashMargin, "1")
            .only(FIX44Tags.ProcessCode, "0")
            // Each fill is booked by itself, and at once.
            .only(FIX44Tags.BookingType, "0")
            .only(FIX44Tags.BookingUnit, "0")
            .only(FIX44Tags.DayBookingInst, "0")
            .only(FIX44Tags.GTBookingInst, "0")
            .only(FIX44Tags.LocateReqd, "N")
            .only(FIX44Tags.ForexReq, "N");

    private static final Support MASS_CANCEL = new Support()
            .acts(
                    FIX44Tags.ClOrdID,
                    FIX44Tags.Account,
                    FIX44Tags.MassCancelRequestType,
                    FIX44Tags.Symbol,
                    FIX44Tags.ValidUntilTime);

    private static final Support MASS_STATUS = new Support()
            .acts(
                    FIX44Tags.MassStatusReqID,
                    FIX44Tags.MassStatusReqType,
                    FIX44Tags.Account,
                    FIX44Tags.Symbol,
                    FIX44Tags.Side);

    private static final Support SECURITIES = new Support()
            .acts(
                    FIX44Tags.SecurityReqID,
                    FIX44Tags.SecurityListRequestType,
                    FIX44Tags.SecurityStatusReqID,
                    FIX44Tags.Symbol)
            // Every session gets the updates, and cannot turn them off.
            .only(FIX44Tags.SubscriptionRequestType, "0", "1");

    /** Of a MassQuote or a QuoteCancel. */
    private static final Support QUOTES = new Support()
            .acts(
                    FIX44Tags.QuoteID,
                    FIX44Tags.Account,
                    FIX44Tags.QuoteCancelType,
                    FIX44Tags.DefBidSize,
                    FIX44Tags.DefOfferSize,
                    FIX44Tags.NoQuoteSets,
                    FIX44Tags.NoQuoteEntries,
                    FIX44Tags.Symbol,
                    FIX44Tags.BidPx,
                    FIX44Tags.OfferPx,
                    FIX44Tags.BidSize,
                    FIX44Tags.OfferSize)
            .describes(
                    FIX44Tags.QuoteReqID,
                    FIX44Tags.QuoteResponseLevel,
                    FIX44Tags.AccountType,
                    FIX44Tags.QuoteSetID,
                    FIX44Tags.UnderlyingSymbol,
                    FIX44Tags.TotNoQuoteEntries,
                    FIX44Tags.QuoteEntryID)
            .describesParties()
            // Tradeable; a ladder is never put together from several messages.
            .only(FIX44Tags.QuoteType, "1")
            .only(FIX44Tags.LastFragment, "Y");

    private final BitSet anyValue = new BitSet();
    private final BitSet acting = new BitSet();
    private final Map<Integer, List<String>> someValues = new HashMap<>();

    /** With what every request may have. */
    private Support() {
        for (int tag = 1; tag < Dictionary.TAG_LIMIT; tag++) {
            anyValue.set(
                    tag, Dictionary.FIX_44.header.placeOf(tag) != 0 || Dictionary.FIX_44.trailer.placeOf(tag) != 0);
        }
        // These could hold further terms.
        anyValue.clear(FIX44Tags.SecureDataLen);
        anyValue.clear(FIX44Tags.SecureData);
        anyValue.clear(FIX44Tags.XmlDataLen);
        anyValue.clear(FIX44Tags.XmlData);
        describes(
                FIX44Tags.HopCompID,
                FIX44Tags.HopSendingTime,
                FIX44Tags.HopRefID,
                FIX44Tags.SecondaryClOrdID,
                FIX44Tags.TransactTime,
                FIX44Tags.Text,
                FIX44Tags.EncodedTextLen,
                FIX44Tags.EncodedText);
        describes(
                FIX44Tags.SecurityIDSource,
                FIX44Tags.NoSecurityAltID,
                FIX44Tags.SecurityAltID,
                FIX44Tags.SecurityAltIDSource,
                FIX44Tags.Product,
                FIX44Tags.SecurityExchange,
                FIX44Tags.SecurityDesc,
                FIX44Tags.EncodedSecurityDescLen,
                FIX44Tags.EncodedSecurityDesc,
                FIX44Tags.Issuer,
                FIX44Tags.EncodedIssuerLen,
                FIX44Tags.EncodedIssuer);
        // What is traded for immediate delivery.
        only(FIX44Tags.SecurityType, "FOR", "CS", "NONE");
        // The venue's own numbers.
        only(FIX44Tags.AcctIDSource, "99");
    }

    /** For a message that the {@link Validator} has passed. Throws {@link InvalidField} for the first field that cannot be honoured. */
    public static void check(Fields message) {
        switch (message.type()) {
            case FIX44MsgTypes.NewOrderSingle, FIX44MsgTypes.OrderCancelReplaceRequest -> ORDER.checkAll(message);
            // An id names the order, and what an engine repeats of its terms changes nothing. A condition would.
            case FIX44MsgTypes.OrderCancelRequest, FIX44MsgTypes.OrderStatusRequest -> checkOnlyNames(message);
            case FIX44MsgTypes.MassQuote, FIX44MsgTypes.QuoteCancel -> QUOTES.checkAll(message);
            case FIX44MsgTypes.OrderMassCancelRequest -> {
                MASS_CANCEL.checkAll(message);
                if ("7".contentEquals(message.asSent(FIX44Tags.MassCancelRequestType))
                        && !symbolOf(message).isEmpty()) {
                    throw new InvalidField(FIX44Tags.Symbol, Fault.VALUE);
                }
            }
            case FIX44MsgTypes.SecurityListRequest, FIX44MsgTypes.SecurityStatusRequest -> SECURITIES.checkAll(message);
            default -> {
                if (message.typeText().equals(FIX44MsgTypes.OrderMassStatusRequest)) {
                    MASS_STATUS.checkAll(message);
                }
            }
        }
    }

    /**
     * For an order, a cancel or a replace: the values with which a field changes nothing. The list is empty if that holds for any value,
     * and null if the field must always be looked at.
     */
    static @Nullable List<String> idleValues(char type, int tag) {
        boolean isCancel = type == FIX44MsgTypes.OrderCancelRequest;
        if (tag == FIX44Tags.PossDupFlag || tag == FIX44Tags.PossResend) {
            return List.of("N");
        } else if (tag == FIX44Tags.DeliverToCompID
                || tag == FIX44Tags.OrigOrdModTime
                || Kestrel.isOwn(tag)
                || ORDER.acting.get(tag)) {
            return null;
        }
        return isCancel || ORDER.anyValue.get(tag) || Dictionary.FIX_44.field(tag) == null
                ? List.of()
                : ORDER.someValues.get(tag);
    }

    /** Empty if the message names none. */
    public static String symbolOf(Fields message) {
        String symbol = message.text(FIX44Tags.Symbol, "");
        return symbol.equals(NO_SYMBOL) ? "" : symbol;
    }

    private static void checkOnlyNames(Fields message) {
        for (int index = 0; index < message.count(); index++) {
            int tag = message.tagAt(index);
            if (tag == FIX44Tags.OrigOrdModTime || Kestrel.isMisplaced(tag, FIX44MsgTypes.NewOrderSingle)) {
                throw new InvalidField(tag, Fault.VALUE);
            }
        }
    }

    private void checkAll(Fields message) {
        for (int index = 0; index < message.count(); index++) {
            int tag = message.tagAt(index);
            if (Kestrel.isMisplaced(tag, message.type())
                    || (tag == FIX44Tags.TotNoQuoteEntries && isOfFragment(index, message))) {
                throw new InvalidField(tag, Fault.VALUE);
            }
            Dictionary.Field field = anyValue.get(tag) ? null : Dictionary.FIX_44.field(tag);
            if (field != null
                    && !valuesOf(index, field, message)
                            .contains(message.valueAt(index).toString())) {
                throw new InvalidField(tag, Fault.VALUE);
            }
        }
    }

    private List<String> valuesOf(int index, Dictionary.Field field, Fields message) {
        int tag = message.tagAt(index);
        // A pair has no other id than its name.
        return tag == FIX44Tags.SecurityID
                ? List.of(symbolFor(index, message))
                : someValues.getOrDefault(tag, field.countsGroup() ? NO_ENTRIES : List.of());
    }

    /** Whether the set has fewer entries than this total. Each fragment would replace the whole ladder. */
    private static boolean isOfFragment(int totalIndex, Fields message) {
        int entries = 0;
        for (int index = totalIndex; index < message.count() && message.tagAt(index) != FIX44Tags.QuoteSetID; index++) {
            entries += message.tagAt(index) == FIX44Tags.QuoteEntryID ? 1 : 0;
        }
        return Fields.parse(message.valueAt(totalIndex).toString()) > entries;
    }

    /** In a group's entry, Symbol comes before SecurityID. */
    private static String symbolFor(int securityIdIndex, Fields message) {
        for (int index = securityIdIndex; index >= 0; index--) {
            if (message.tagAt(index) == FIX44Tags.Symbol) {
                String symbol = message.valueAt(index).toString();
                return symbol.equals(NO_SYMBOL) ? "" : symbol;
            }
        }
        return symbolOf(message);
    }

    private Support acts(int... tags) {
        IntStream.of(tags).forEach(acting::set);
        return describes(tags);
    }

    private Support describes(int... tags) {
        for (int tag : tags) {
            anyValue.set(tag);
        }
        return this;
    }

    private Support describesParties() {
        return describes(
                FIX44Tags.NoPartyIDs,
                FIX44Tags.PartyID,
                FIX44Tags.PartyIDSource,
                FIX44Tags.PartyRole,
                FIX44Tags.NoPartySubIDs,
                FIX44Tags.PartySubID,
                FIX44Tags.PartySubIDType);
    }

    private Support only(int tag, String... values) {
        someValues.put(tag, List.of(values));
        return this;
    }
}
