import java.time.Duration;
import java.util.List;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.platform.Address;
import kestrel.protocol.operate.SetFrozen;

/** Each line of input, "freeze N" or "unfreeze N", is one call, on a thread of its own. Prints the line, its start and end in ms, and the result. */
public final class Freezes {
    public static void main(String[] args) {
        var options = new ClientOptions(List.of(Address.parse(args[0])), System.getenv("KESTREL_KEY"), System.getenv("KESTREL_SECRET"));
        var client = BlockingClient.connect(options, Duration.ofSeconds(20), _ -> {});
        System.out.println("ready");
        for (String next; (next = IO.readln()) != null; ) {
            String line = next;
            Thread.ofVirtual().start(() -> {
                long start = System.currentTimeMillis();
                String result = "ok";
                try {
                    client.operate(new SetFrozen(Long.parseLong(line.split(" ")[1]), line.startsWith("freeze")));
                } catch (ClientException failure) {
                    result = failure.getMessage();
                }
                System.out.println(line + " " + start + " " + System.currentTimeMillis() + " " + result);
            });
        }
    }
}
