package kestrel.protocol.operate;

import kestrel.protocol.AccountTerms;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/**
 * Gives a range of accounts a fee class, a firm or both, for the orders that are accepted from then on. An empty name leaves that
 * as it is, and {@link AccountTerms#NO_NAME} takes it away.
 */
public record SetAccounts(long first, long last, String feeClass, String firm) implements Operation {
    static SetAccounts read(Decoder in) {
        return new SetAccounts(in.varint(), in.varint(), in.text(), in.text());
    }

    @Override
    public Kind kind() {
        return Kind.SET_ACCOUNTS;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(first).varint(last).text(feeClass).text(firm);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(first > Listing.FEE_ACCOUNT && first <= last, "accounts count from 1, and a range rises");
        Declined.unless(!feeClass.isEmpty() || !firm.isEmpty(), "give a fee class or a firm");
        int classNumber = venue.terms().classNumber(feeClass);
        Declined.unless(
                classNumber != AccountTerms.NONE || !isName(feeClass),
                "there is no fee class " + feeClass + "; make it with kestrel fees class");
        if (isName(firm)) {
            Declined.unlessName(firm);
        }
        AccountTerms terms = isName(firm) ? venue.terms().withFirm(firm) : venue.terms();
        int firmNumber = terms.firmNumber(firm);
        return venue.withTerms(terms.change(
                first,
                last,
                range -> new AccountTerms.Range(
                        range.first(),
                        range.last(),
                        feeClass.isEmpty() ? range.feeClass() : classNumber,
                        firm.isEmpty() ? range.firm() : firmNumber)));
    }

    @Override
    public String describe(Listing listing) {
        return (first == last ? "set account " + first : "set accounts " + first + "-" + last)
                + ":"
                + (feeClass.isEmpty() ? "" : " fee class " + feeClass)
                + (feeClass.isEmpty() || firm.isEmpty() ? "" : ",")
                + (firm.isEmpty() ? "" : " firm " + firm);
    }

    private static boolean isName(String given) {
        return !given.isEmpty() && !given.equalsIgnoreCase(AccountTerms.NO_NAME);
    }
}
