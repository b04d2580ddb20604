import kestrel.client.*;
import kestrel.platform.Address;

/** Reads a balance every 50 ms, and says how it stands at each line of input. */
void main(String[] args) throws Exception {
    var options = new ClientOptions(Stream.of(args[0].split(",")).map(Address::parse).toList(), args[2], args[3]);
    try (var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> {})) {
        IO.println("ready");
        while (System.in.available() == 0) {
            client.balances(1);
            Thread.sleep(50);
        }
        IO.println("result alive");
    } catch (RuntimeException e) {
        IO.println("result " + e);
    }
}
