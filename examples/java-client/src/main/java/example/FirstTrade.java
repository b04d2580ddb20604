package example;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.Markets;
import kestrel.platform.Address;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Balance;

/** Account 1 sells a quarter of a bitcoin to account 2. Both must be funded. */
public final class FirstTrade {
    private static final long SELLER = 1;
    private static final long BUYER = 2;

    public static void main(String[] args) {
        String key = System.getenv("KESTREL_KEY");
        String secret = System.getenv("KESTREL_SECRET");
        if (args.length == 0 || key == null || secret == null) {
            System.err.println("usage: KESTREL_KEY=ID KESTREL_SECRET=SECRET java -jar first-trade.jar HOST:PORT...");
            System.exit(2);
        }
        List<Address> gateways = Arrays.stream(args).map(Address::parse).toList();
        ClientOptions options = new ClientOptions(gateways, key, secret);
        try (BlockingClient client = BlockingClient.connect(options, Duration.ofSeconds(10), System.out::println)) {
            Markets markets = client.markets();
            int pair = markets.pair("BTC-USD").id();
            long price = markets.ticks(pair, "60000");
            long quantity = markets.lots(pair, "0.25");

            client.send(new Request().limit(SELLER, 1, pair, Side.SELL, TimeInForce.GTC, price, quantity), 0);
            // Waits for the reports, so that the offer is on the book before the buyer comes.
            client.drain();
            client.send(new Request().limit(BUYER, 1, pair, Side.BUY, TimeInForce.IOC, price, quantity), 0);
            client.drain();

            for (Balance balance : client.balances(BUYER)) {
                String amount = markets.amountText(balance.asset(), balance.available());
                System.out.println("the buyer has " + amount + " " + markets.asset(balance.asset()).name());
            }
            client.endSession();
        }
    }
}
