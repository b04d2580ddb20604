package kestrel.system.apis;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import tools.jackson.databind.JsonNode;

/** On the private WebSocket. */
final class WebMaker implements MarketMaker {
    private final OwnBooks books = new OwnBooks();
    private final long account;
    private final ResumingSocket socket;
    private final Set<String> replies = new HashSet<>();
    private String end = "";
    private int syncs;

    WebMaker(List<WebClient> gateways, long account) {
        this.account = account;
        socket = new ResumingSocket(gateways, "/v1/stream?session=maker&accounts=" + account, this::take);
    }

    @Override
    public void start() {
        socket.poll();
    }

    @Override
    public void stop() {
        socket.drop();
    }

    @Override
    public void quote(long id, Side side, String price) {
        socket.send("{'op':'new','account':" + account + ",'client_order_id':" + id + ",'pair':'" + PAIR + "','side':'"
                + Words.of(side) + "','price':'" + price + "','quantity':'" + QUANTITY + "'}");
    }

    @Override
    public OwnBooks books() {
        return books;
    }

    @Override
    public void catchUp() throws InterruptedException {
        String id = "sync-" + ++syncs;
        while (!replies.contains(id)) {
            socket.send("{'op':'sync','id':'" + id + "'}");
            Thread.sleep(50);
        }
    }

    @Override
    public String awaitEnd() throws InterruptedException {
        TestVenue.await(() -> {
            socket.poll();
            return !end.isEmpty();
        });
        return end;
    }

    private void take(JsonNode message) {
        for (JsonNode report : message.path("reports")) {
            switch (report.required("event").asString()) {
                case "fill" -> books.fill(traded(report));
                case "reversal" -> books.reverse(traded(report));
                default -> {}
            }
        }
        for (JsonNode notice : message.path("notices")) {
            switch (notice.required("type").asString()) {
                case "deposit" -> books.move(notice.required("asset").asString(), amount(notice, "amount"));
                case "withdrawal" ->
                    books.move(
                            notice.required("asset").asString(),
                            amount(notice, "amount").negate());
                default -> {}
            }
        }
        if (message.required("type").asString().equals("reply")) {
            replies.add(message.required("id").asString());
        } else if (message.path("status").asInt(0) == 410) {
            end = message.required("error").asString();
        }
    }

    private static OwnBooks.Traded traded(JsonNode report) {
        return new OwnBooks.Traded(
                report.required("trade_seq").asLong(),
                report.required("time_us").asLong(),
                report.required("side").asString().equals("buy"),
                amount(report, "price"),
                amount(report, "quantity"),
                amount(report, "fee"));
    }

    private static BigDecimal amount(JsonNode object, String field) {
        return new BigDecimal(object.required(field).asString());
    }
}
