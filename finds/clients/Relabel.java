import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;

/** Places a bid, and replaces it under a label. With "control" the bid has a label of its own. */
void main(String[] args) {
    var options = new ClientOptions(Stream.of(args[0].split(",")).map(Address::parse).toList(), args[2], args[3]);
    try (var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> {})) {
        String first = args[4].equals("control") ? "first" : "";
        client.send(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 9000, 1000).withLabel(first), 0);
        client.send(new Request().replace(1, 8, 0, 7, 10000, 1000).withLabel("second"), 0);
        client.drain();
        IO.println("replaced");
    }
}
