// The Java side of replace-lock-is-zero-after-gap.py.
import java.util.concurrent.*;
import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;
import kestrel.protocol.client.Accounts;

void main(String[] args) throws Exception {
    Function<Integer, ClientOptions> options = account -> new ClientOptions(List.of(Address.parse(args[0].split(",")[0])), args[2], args[3])
            .accounts(Accounts.range(account, account)).silence(Duration.ofSeconds(4));
    var old = BlockingClient.connect(options.apply(1), Duration.ofSeconds(30), _ -> {});
    int pair = old.markets().pair("GOLD-EUR").id();
    old.send(new Request().limit(1, 1, pair, Side.BUY, TimeInForce.GTC, 10, 1), 1);
    old.drain();
    new ProcessBuilder("bash", "-c", "kill -STOP " + args[4]).start().waitFor();
    old.send(new Request().replace(1, 2, pair, 1, 10, 5), 2);
    Thread.sleep(100);
    Checkpoint checkpoint = old.checkpoint();
    old.close();
    new ProcessBuilder("bash", "-c", "kill -CONT " + args[4]).start().waitFor();
    try (var other = BlockingClient.connect(options.apply(2), Duration.ofSeconds(30), _ -> {})) {
        for (int n = 1; n <= 400_000; n++) {
            other.send(new Request().limit(2, n, pair, Side.BUY, TimeInForce.IOC, 1, 1), 0);
            if (n % 1000 == 0) Thread.sleep(40);
        }
        other.drain();
    }
    var locked = new CompletableFuture<Long>();
    var gap = new boolean[1];
    var resumed = BlockingClient.connect(options.apply(1).resume(checkpoint), Duration.ofSeconds(30), new ReportListener() {
        public void onReport(Report report) {
            if (report.event == Event.ACCEPTED && report.clientOrderId == 2) locked.complete(report.locked);
        }

        public boolean onGap(kestrel.client.Gap missed) {
            return gap[0] = true;
        }
    });
    long told = locked.get(40, TimeUnit.SECONDS), due = resumed.balances(1).getFirst().locked() / 5 * 4;
    IO.println(gap[0] ? "expected ACCEPTED with locked " + due + "; got " + told : "there was no gap");
    Runtime.getRuntime().halt(told == due ? 0 : 1);
}
