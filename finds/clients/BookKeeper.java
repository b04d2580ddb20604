import java.net.URI;
import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;
import kestrel.protocol.market.*;

/** The manual's example of a LocalBook. It ends four seconds after a line of input. */
void main(String[] args) throws Exception {
    var options = new ClientOptions(Stream.of(args[0].split(",")).map(Address::parse).toList(), args[2], args[3]);
    var endpoints = Stream.of(args[1].split(",")).map(URI::create).toList();
    try (var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> {});
            var feed = MarketFeed.open(options, endpoints, List.of("BTC-USD"), Duration.ofSeconds(20))) {
        var book = new LocalBook(client.markets().pair("BTC-USD").id());
        book.apply(feed.poll(Duration.ofSeconds(1)));
        IO.println("ready, with the best bid " + book.bestBid());
        int news = 0;
        for (long end = System.nanoTime() + 60_000_000_000L; System.nanoTime() < end; ) {
            Item item = feed.poll(Duration.ofMillis(100));
            if (item != null) {
                book.apply(item);
                news += item instanceof PairNews ? 1 : 0;
                if (!(item instanceof Update)) IO.println("  " + item.getClass().getSimpleName() + " of pair " + item.pair());
            }
            if (System.in.available() > 0) {
                System.in.read();
                end = System.nanoTime() + 4_000_000_000L;
            }
        }
        IO.println("result connected=" + feed.isConnected() + " state=" + book.state() + " bids=" + book.bids().size() + " news=" + news);
    }
}
