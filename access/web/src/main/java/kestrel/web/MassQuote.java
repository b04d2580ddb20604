package kestrel.web;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.protocol.Request;

/** Several quotes in one HTTP request. Each is a request of its own, and the answer has all of theirs, in order. */
final class MassQuote {
    static final String PATH = "/v1/mass-quotes";

    private final Exchange exchange;
    private final List<Fields> quotes;
    private final Report[] answers;
    private int unanswered;

    private MassQuote(Exchange exchange, List<Fields> quotes) {
        this.exchange = exchange;
        this.quotes = quotes;
        answers = new Report[quotes.size()];
        unanswered = answers.length;
    }

    static void serve(Exchange exchange) {
        exchange.query().refuse(~0L, "the query; put it in the body");
        byte[] body = exchange.body();
        List<Fields> quotes = Fields.parse(body, body.length, true);
        if (quotes.isEmpty()) {
            throw HttpError.malformed("the array has no quote");
        }
        new MassQuote(exchange, quotes).send();
    }

    /** Nothing is sent if any is malformed. */
    private void send() {
        ThreadContext thread = exchange.connection.thread;
        List<KeySession.Asked> parts = new ArrayList<>();
        for (Fields fields : quotes) {
            int index = parts.size();
            Request quote = new Request();
            fields.requireWellFormed();
            fields.check(Operation.QUOTE.required, Operation.QUOTE.optional);
            Requests.read(Operation.QUOTE, fields, thread.markets(), quote);
            parts.add(new KeySession.Asked(quote, exchange, fields.heldBytes(), answer -> onAnswer(index, answer)));
        }
        KeySession session = thread.session(
                exchange.login(), parts.stream().allMatch(part -> part.request().cancels()));
        parts.forEach(session::send);
    }

    private void onAnswer(int index, Report answer) {
        answers[index] = answer.copy();
        if (--unanswered > 0) {
            return;
        }
        Markets markets = exchange.connection.thread.markets();
        Json out = exchange.connection.thread.json().object().name("reports").array();
        for (int i = 0; i < answers.length; i++) {
            new RequestNote(quotes.get(i).pairName(), null).write(answers[i], markets, out.object());
            out.endObject();
        }
        exchange.answer(200, out.endArray().endObject());
    }
}
