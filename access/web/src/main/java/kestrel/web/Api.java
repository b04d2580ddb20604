package kestrel.web;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.ClientException;
import kestrel.client.Report;
import kestrel.protocol.Request;

/** The routes of the trading API. */
final class Api {
    private Api() {}

    static List<Route> routes() {
        List<Route> routes = new ArrayList<>();
        for (Operation operation : Operation.values()) {
            if (!operation.path.isEmpty()) {
                routes.add(new Route(operation.method, operation.path, false, exchange -> serve(operation, exchange)));
            }
        }
        routes.add(new Route("POST", MassQuote.PATH, false, MassQuote::serve));
        routes.add(Route.get(TradingStream.PATH, TradingStream::open));
        routes.add(Route.get(MarketStream.PATH, MarketStream::open));
        routes.add(Route.get(HistoryStream.TICKERS_PATH, HistoryStream::openTickers));
        routes.add(Route.get(HistoryStream.CANDLES_PATH, HistoryStream::openCandles));
        routes.add(Route.get(PostTradeStream.PATH, PostTradeStream::open));
        routes.add(Route.open("/openapi.json", exchange -> exchange.answer(200, "application/json", OpenApi.DOCUMENT)));
        return routes;
    }

    private static void serve(Operation operation, Exchange exchange) {
        ThreadContext thread = exchange.connection.thread;
        Fields fields = read(operation, exchange);
        fields.check(operation.required, operation.optional);
        if (operation.isRequest()) {
            send(operation, fields, exchange);
            return;
        }
        exchange.askWithShare(
                Calls.answerBytes(operation, fields),
                share -> Calls.make(
                        operation,
                        fields,
                        thread,
                        exchange.login(),
                        () -> thread.session(exchange.login(), operation.isOfTimer())
                                .client(),
                        share,
                        ""),
                body -> {
                    Json out = thread.json().object();
                    body.accept(thread.markets(), out);
                    exchange.answer(200, out.endObject());
                });
    }

    private static Fields read(Operation operation, Exchange exchange) {
        Fields query = exchange.query();
        if (!operation.method.equals("POST")) {
            return query;
        }
        query.refuse(~0, "the query; put it in the body");
        Fields plain = exchange.connection.thread.plainJson.parseObject(exchange.body());
        return plain != null ? plain : Fields.ofObject(exchange.body());
    }

    private static void send(Operation operation, Fields fields, Exchange exchange) {
        ThreadContext thread = exchange.connection.thread;
        try {
            Request request = new Request();
            HttpError badTerms = Requests.read(operation, fields, thread.markets(), request);
            RequestNote note = new RequestNote(fields.pairName(), badTerms);
            thread.session(exchange.login(), request.cancels())
                    .send(new KeySession.Asked(
                            request, exchange, exchange.heldBytes, answer -> answer(answer, note, exchange)));
        } catch (HttpError | ClientException e) {
            turnDown(fields, HttpError.of(e), exchange);
        }
    }

    private static void answer(Report answer, RequestNote note, Exchange exchange) {
        ThreadContext thread = exchange.connection.thread;
        Json out = thread.json().object();
        note.write(answer, thread.markets(), out);
        HttpError error = note.errorOf(answer);
        exchange.answer(error == null ? 200 : error.status(), (error == null ? out : out.error(error)).endObject());
    }

    private static void turnDown(Fields fields, HttpError error, Exchange exchange) {
        Json out = exchange.connection.thread.json().object();
        if (error.isRejection()) {
            Reports.writeRejected(fields, error, out);
        }
        exchange.answer(error.status(), out.error(error).endObject());
    }
}
