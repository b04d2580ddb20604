package kestrel.web;

import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.TermsReader;
import kestrel.protocol.Request;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/**
 * Details that the gateway keeps of an invalid request while funds decides it, and adds to the answer: the name of a
 * pair that is not listed, and what is wrong with the terms. Funds' own answer has neither.
 */
record RequestNote(String pairName, @Nullable HttpError badTerms) {
    void write(Report answer, Markets markets, Json out) {
        if (badTerms != null && TermsReader.upholdsFault(answer)) {
            out.word("event", Event.REJECTED).number("account", answer.account);
            out.number("client_order_id", answer.clientOrderId).text("reason", badTerms.code());
            out.text("pair", pairName);
        } else if (UnlistedPair.isCode(answer.pair)) {
            Report nameless = answer.copy();
            nameless.pair = Request.ALL_PAIRS;
            Reports.write(nameless, markets, out);
            out.text("pair", pairName);
        } else {
            Reports.write(answer, markets, out);
        }
    }

    @Nullable
    HttpError errorOf(Report answer) {
        return badTerms != null && TermsReader.upholdsFault(answer) ? badTerms : Reports.errorOf(answer);
    }
}
