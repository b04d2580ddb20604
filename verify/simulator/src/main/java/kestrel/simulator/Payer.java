package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * A simulated custodian that tries to make a withdrawal pay twice, in {@link Rivals}. It sends new withdrawals to its
 * own venue, and retries any that it or another payer has sent to any of the venues.
 */
final class Payer implements Agent {
    static final int ACCOUNTS = 6;
    private static final Duration GAP = Duration.ofMillis(80);

    /** What the venue has confirmed, in order. */
    final List<String> confirmed = new ArrayList<>();

    /** What it has answered as failed, after which a client may send the same withdrawal under another reference. */
    final List<String> failed = new ArrayList<>();

    private final Host host;
    private final RandomGenerator random;
    private final List<Row> sent;
    private @Nullable Client client;
    private boolean sending;
    private long sendAt;

    /** {@code sent} is shared by all payers. A withdrawal's index there is its reference. */
    Payer(World world, String name, List<Address> gateways, List<Row> sent) {
        this.sent = sent;
        random = world.newRandom();
        host = world.host("payer-" + name);
        ClientOptions options = new ClientOptions(gateways, Blueprint.KEY, Blueprint.SECRET)
                .accounts(Accounts.none())
                .callTimeout(Duration.ofSeconds(5));
        var _ = host.start(platform -> {
            client = new Client(platform, options, _ -> {});
            return this;
        });
    }

    Client client() {
        host.post(() -> {});
        return Objects.requireNonNull(client);
    }

    void setSending(boolean value) {
        sending = value;
    }

    CompletableFuture<TransferBatch.Result> withdraw(int index) {
        String reference = String.valueOf(index);
        return client().transfer(new TransferBatch(reference, List.of(sent.get(index))), _ -> {})
                .thenApply(result -> {
                    (result.failures().isEmpty() ? confirmed : failed).add(reference);
                    return result;
                });
    }

    @Override
    public long step(long nowNanos) {
        Client own = Objects.requireNonNull(client);
        if (nowNanos >= sendAt) {
            sendAt = nowNanos + Dice.gapNanos(random, GAP);
            if (sending && own.isReady()) {
                boolean retries = !sent.isEmpty() && random.nextInt(3) == 0;
                if (!retries) {
                    sent.add(new Row(random.nextInt(1, ACCOUNTS + 1), 0, -random.nextLong(1, 100)));
                }
                var _ = withdraw(retries ? random.nextInt(sent.size()) : sent.size() - 1);
            }
        }
        return Math.min(sendAt, own.step(nowNanos));
    }
}
