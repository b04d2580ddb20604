import java.net.URI;
import java.time.Duration;
import java.util.*;
import kestrel.client.*;
import kestrel.platform.Address;

/** The Java side of `market-feed-is-connected-with-a-stale-book.py`. */
public class StaleBook {
    public static void main(String[] arguments) throws Exception {
        var options = new ClientOptions(List.of(Address.parse(arguments[0].split(",")[0])), arguments[2], arguments[3]);
        var urls = Arrays.stream(arguments[1].split(",")).map(each -> URI.create("http://" + each)).toList();
        LocalBook[] books = {new LocalBook(0), new LocalBook(1)};
        try (var feed = MarketFeed.open(options, urls, List.of("GOLD-EUR", "TIN-EUR"), Duration.ofSeconds(20))) {
            while (books[0].seq() < 0 || books[1].seq() < 0) {
                if (feed.poll(Duration.ofMillis(100)) instanceof kestrel.protocol.market.Item item) books[item.pair()].apply(item);
            }
            URI first = feed.endpoint();
            System.out.println(urls.indexOf(first));
            System.in.read();
            boolean lost = false;
            int stale = 0;
            for (long end = System.nanoTime() + 5_000_000_000L; System.nanoTime() < end; ) {
                var item = feed.poll(Duration.ofMillis(1));
                if (item != null) books[item.pair()].apply(item);
                lost |= !feed.endpoint().equals(first);
                stale += lost && feed.isConnected() && (books[0].bestBid() == null || books[1].bestBid() == null) ? 1 : 0;
            }
            if (books[0].bestBid() == null || books[1].bestBid() == null) throw new IllegalStateException("the books did not catch up");
            System.out.println("expected isConnected() to be false until each pair has its new depth; it was true over a stale book after " + stale + " polls");
            System.exit(stale > 0 ? 1 : 0);
        }
    }
}
