package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's own question to a funds leader. Like any reply, the answer leaves only once a majority has shown that the leader
 * still leads, and after the venue that it had then. So it proves the gateway's view current, which an echo would not.
 */
final class Probe implements Agent, Caller {
    /** No operator can issue a key with this id. */
    private static final Key OWN_KEY = new Key("(gateway)", "", Key.Access.READ, 0, 0);

    private static final long PATIENCE_NANOS = 2_000_000_000;

    private final Backend backend;
    final IntSupplier partitionToAsk;
    private final Forwarder.Route route;
    private List<Consumer<Reply.@Nullable Places>> waiting = new ArrayList<>();
    private List<Consumer<Reply.@Nullable Places>> asked = List.of();
    private Reply.@Nullable Places answer;
    private int askedPartition;
    private long callId;
    private long deadlineNanos;

    Probe(Backend backend, Forwarder forwarder, IntSupplier partitionToAsk) {
        this.backend = backend;
        this.partitionToAsk = partitionToAsk;
        route = forwarder.open(OWN_KEY, this);
    }

    /** The answer is to a question sent after this call, or null if funds is out of reach. One question serves all who wait. */
    void ask(Consumer<Reply.@Nullable Places> onAnswer) {
        waiting.add(onAnswer);
    }

    /** Call it after the latest venue has been taken. */
    @Override
    public long step(long nowNanos) {
        if (!asked.isEmpty()
                && (answer != null || nowNanos >= deadlineNanos || !backend.reachesFunds(askedPartition))) {
            deliver();
        }
        if (asked.isEmpty() && !waiting.isEmpty()) {
            asked = waiting;
            waiting = new ArrayList<>();
            askedPartition = partitionToAsk.getAsInt();
            deadlineNanos = nowNanos + PATIENCE_NANOS;
            answer = null;
            Encoder call = new Encoder(0);
            new Call.ReadPlaces(++callId).write(call);
            if (!backend.reachesFunds(askedPartition) || !route.forward(askedPartition, new Decoder().wrap(call))) {
                deliver();
            }
        }
        return asked.isEmpty() ? IDLE : deadlineNanos;
    }

    @Override
    public void onFunds(int partition, Decoder message) {
        switch (Reply.read(message)) {
            case Reply.Places places when places.callId() == callId -> answer = places;
            case Reply.Failed failed when failed.callId() == callId -> deadlineNanos = Long.MIN_VALUE;
            default -> {}
        }
    }

    @Override
    public void onReattach(int partition) {
        if (partition == askedPartition) {
            deadlineNanos = Long.MIN_VALUE;
        }
    }

    @Override
    public void onBackPressure(boolean paused) {}

    private void deliver() {
        List<Consumer<Reply.@Nullable Places>> answered = asked;
        asked = List.of();
        answered.forEach(onAnswer -> onAnswer.accept(answer));
    }
}
