package example;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.MarketFeed;
import kestrel.client.Report;
import kestrel.platform.Address;
import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Update;

/** Quotes a ladder on one pair around its last trade. The venue pulls it if it is swept, or if this program dies. */
public final class MarketMaker {
    private static final long STEP_BPS = 10;
    private static final int DEPTH = 5;
    /** The protection trips once so many levels' worth has filled within a second. */
    private static final int LEVELS_AT_RISK = 3;

    private static final long SECOND_NANOS = 1_000_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final BlockingClient client;
    private final long account;
    private final int pair;
    private final long quantity;
    private final Protection protection;
    /** A quote's id must be above every earlier one's, also after a restart. */
    private long lastId = System.currentTimeMillis() * 1000;

    /** Follows the reports, on the client's thread. They include those of other programs that trade for the account. */
    private static final class Protection {
        private int pair = -1;
        /** From when the venue has accepted this program's protect until it pulls that pair's ladder. */
        private volatile boolean holds;

        void onReport(Report report) {
            if (report.own && report.event == Event.ACCEPTED && report.request.action == Action.PROTECT) {
                pair = report.pair;
                holds = true;
            } else if (report.event == Event.PULLED && report.pair == pair) {
                holds = false;
            }
            print(report);
        }
    }

    private MarketMaker(BlockingClient client, Protection protection, long account, int pair, long quantity) {
        this.client = client;
        this.protection = protection;
        this.account = account;
        this.pair = pair;
        this.quantity = quantity;
    }

    public static void main(String[] args) throws InterruptedException {
        String key = System.getenv("KESTREL_KEY");
        String secret = System.getenv("KESTREL_SECRET");
        if (args.length != 6 || key == null || secret == null) {
            System.err.println(
                    "usage: KESTREL_KEY=ID KESTREL_SECRET=SECRET MarketMaker ACCOUNT PAIR PRICE QUANTITY HOST:PORT,... URL,...");
            System.exit(2);
        }
        long account = Long.parseLong(args[0]);
        List<Address> gateways = Arrays.stream(args[4].split(",")).map(Address::parse).toList();
        List<URI> endpoints = Arrays.stream(args[5].split(",")).map(URI::create).toList();
        ClientOptions options = new ClientOptions(gateways, key, secret).accounts(Accounts.range(account, account));
        Protection protection = new Protection();
        try (BlockingClient client = BlockingClient.connect(options, PATIENCE, protection::onReport);
                MarketFeed feed = MarketFeed.open(options, endpoints, List.of(args[1]), PATIENCE)) {
            int pair = client.markets().pair(args[1]).id();
            // The maker of another pair must not keep this one's timer running.
            client.cancelOnDisconnect(account, pair, Duration.ofSeconds(2));
            new MarketMaker(client, protection, account, pair, client.markets().lots(pair, args[3]))
                    .run(feed, client.markets().ticks(pair, args[2]));
        }
    }

    private void run(MarketFeed feed, long firstPrice) throws InterruptedException {
        long price = firstPrice;
        long sentNanos = System.nanoTime() - SECOND_NANOS;
        boolean quoting = false;
        while (true) {
            Item item = feed.poll(Duration.ofMillis(100));
            boolean traded = false;
            if (item instanceof Update update && !update.trades().isEmpty()) {
                price = update.trades().getLast().price();
                traded = true;
            }
            // Sending again each second makes up for what was refused, and for quotes that the timer pulled.
            boolean stale = System.nanoTime() - sentNanos > SECOND_NANOS;
            if (!feed.isConnected()) {
                if (quoting) {
                    client.send(new Request().quote(account, ++lastId, pair, Ladder.EMPTY), 0);
                }
                quoting = false;
            } else if (!protection.holds) {
                // A quote behind a protect that is refused would stand unguarded.
                if (stale) {
                    client.send(new Request().protect(account, ++lastId, pair, LEVELS_AT_RISK * quantity, 1000), 0);
                    sentNanos = System.nanoTime();
                }
                quoting = false;
            } else if (stale || !quoting || traded) {
                client.send(new Request().quote(account, ++lastId, pair, ladderAround(price)), 0);
                sentNanos = System.nanoTime();
                quoting = true;
            }
        }
    }

    /** A level that would trade is left out by the venue, and the others stand. */
    private Ladder ladderAround(long price) {
        long step = Math.max(1, price * STEP_BPS / 10_000);
        Ladder.Builder levels = Ladder.builder();
        for (int level = 1; level <= DEPTH && level * step < price; level++) {
            levels.bid(price - level * step, quantity).ask(price + level * step, quantity);
        }
        return levels.build();
    }

    private static void print(Report report) {
        boolean denied = report.event == Event.REFUSED || report.event == Event.REJECTED;
        boolean failed = report.event == Event.DONE && !report.level && report.outcome != Outcome.APPLIED;
        if (denied || failed || Set.of(Event.FILL, Event.REVERSAL, Event.PULLED).contains(report.event)) {
            System.out.println(report);
        }
    }
}
