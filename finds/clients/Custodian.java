import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.client.Notice;
import kestrel.protocol.funds.Call;

/** Withdraws under the lock that guards its books, which its listener takes too. With "control" the listener takes none. */
void main(String[] args) throws Exception {
    var options = new ClientOptions(Stream.of(args[0].split(",")).map(Address::parse).toList(), args[2], args[3]);
    Object books = new Object();
    Object listeners = args[4].equals("control") ? new Object() : books;
    try (var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> { synchronized (listeners) {} })) {
        int usd = client.markets().asset("USD").id();
        IO.println("ready");
        IO.readln();
        long before = client.balances(1).getFirst().total();
        int denied = 0;
        int tries = 0;
        for (; tries < 300 && denied == 0; tries++) {
            try {
                synchronized (books) {
                    client.transfer(new TransferBatch("wire-" + tries, List.of(new Call.Transfers.Row(1, usd, -1))), _ -> {});
                }
            } catch (RuntimeException e) {
                IO.println("the withdrawal threw " + e);
                denied += e instanceof ClientException failure && failure.inDoubt() ? 0 : 1;
            }
        }
        Thread.sleep(1500);
        IO.println("result " + (tries - denied) + " " + (before - client.balances(1).getFirst().total()));
    }
}
