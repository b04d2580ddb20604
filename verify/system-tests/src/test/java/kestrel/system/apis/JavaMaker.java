package kestrel.system.apis;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.Asset;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import org.jspecify.annotations.Nullable;

/** Stores its books and the client's checkpoint together, now and then, and after a crash has only those. */
final class JavaMaker implements MarketMaker, ReportListener {
    private record Stored(OwnBooks books, Checkpoint checkpoint) {}

    private static final int CHANCES_PER_STORE = 25;

    private final Supplier<ClientOptions> options;
    private final long account;
    private final CompletableFuture<String> end = new CompletableFuture<>();
    private final Markets markets;
    private volatile OwnBooks books = new OwnBooks();
    private @Nullable Stored stored;
    private @Nullable BlockingClient client;
    private int chances;

    JavaMaker(Supplier<ClientOptions> options, long account, Markets markets) {
        this.options = options;
        this.account = account;
        this.markets = markets;
    }

    @Override
    public void start() {
        ClientOptions own = options.get().accounts(Accounts.range(account, account));
        if (stored != null) {
            books = stored.books.copy();
            own.resume(Checkpoint.fromBytes(stored.checkpoint.toBytes()));
        }
        client = BlockingClient.connect(own, TestVenue.PATIENCE, this);
    }

    @Override
    public void stop() {
        requireNonNull(client).close();
    }

    @Override
    public void quote(long id, Side side, String price) {
        int pair = markets.pair(PAIR).id();
        requireNonNull(client)
                .send(
                        new Request()
                                .limit(
                                        account,
                                        id,
                                        pair,
                                        side,
                                        TimeInForce.GTC,
                                        markets.ticks(pair, price),
                                        markets.lots(pair, QUANTITY)),
                        id);
    }

    @Override
    public OwnBooks books() {
        return books;
    }

    @Override
    public void catchUp() {
        requireNonNull(client).drain();
    }

    @Override
    public String awaitEnd() {
        return end.join();
    }

    @Override
    public void onReport(Report report) {
        if (report.event == Event.FILL) {
            books.fill(traded(report));
        } else if (report.event == Event.REVERSAL) {
            books.reverse(traded(report));
        }
    }

    @Override
    public void onNotice(Notice notice) {
        if (notice instanceof Notice.Transferred transfer) {
            Asset asset = markets.asset(transfer.asset());
            books.move(asset.name(), asset.amount(transfer.units()));
        }
    }

    @Override
    public void onCheckpoint(Supplier<Checkpoint> now) {
        if (chances++ % CHANCES_PER_STORE == 0) {
            stored = new Stored(books.copy(), now.get());
        }
    }

    @Override
    public void onFailure(ClientException failure) {
        end.complete(String.valueOf(failure.getMessage()));
    }

    private OwnBooks.Traded traded(Report report) {
        Asset received = markets.asset(markets.pair(report.pair).receivedAsset(requireNonNull(report.side)));
        return new OwnBooks.Traded(
                report.tradeSeq,
                report.tradeTimeMicros,
                report.side == Side.BUY,
                new BigDecimal(markets.priceText(report.pair, report.price)),
                new BigDecimal(markets.quantityText(report.pair, report.quantity)),
                received.amount(report.fee));
    }
}
