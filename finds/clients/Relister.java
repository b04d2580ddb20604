import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.operate.*;

/** Relists BTC-USD through the last gateway, at a line of input. */
void main(String[] args) {
    var options = new ClientOptions(List.of(Address.parse(List.of(args[0].split(",")).getLast())), args[2], args[3]);
    try (var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> {})) {
        var pair = client.markets().pair("BTC-USD");
        IO.readln("ready\n");
        client.operate(new RelistPair(pair.id(), pair.lotUnits(), pair.tickLotUnits() * 10));
        IO.println("relisted");
    }
}
