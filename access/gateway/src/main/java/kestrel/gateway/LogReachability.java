package kestrel.gateway;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import kestrel.platform.Agent;

/**
 * Tells a log that this gateway is cut from, from one that is away for everyone. While it lacks one, it asks a few other gateways
 * what they reach. Logs are numbered as in a cursor, with the ledger after the transfer lane.
 */
final class LogReachability implements Agent {
    /** Longer than a twin's failover. It is also the time between questions. */
    private static final long PAUSE_NANOS = 250_000_000;

    private static final long ANSWER_LASTS_NANOS = 4 * PAUSE_NANOS;

    /** {@code twice} is what the answer before had too, since gateways notice a change at different moments. */
    private record Answer(BitSet last, BitSet twice, long askedNanos) {}

    private final Backend backend;
    private final int logs;
    private final Supplier<BitSet> reached;
    private final Map<String, Answer> answers = new HashMap<>();
    /** Never changed once it is here. */
    private volatile BitSet cutFrom = new BitSet();

    private boolean outdone;
    private boolean lacked;
    private long dueNanos;

    LogReachability(Backend backend, int logs, Supplier<BitSet> reached) {
        this.backend = backend;
        this.logs = logs;
        this.reached = reached;
    }

    /** Whether another gateway reaches the log, and this one does not. Safe from any thread. */
    boolean isCutFrom(int log) {
        return cutFrom.get(log);
    }

    /** Whether another gateway reaches all that this one does, and more. Some gateway always is not. */
    boolean isOutdone() {
        return outdone;
    }

    @Override
    public long step(long nowNanos) {
        if (nowNanos >= dueNanos) {
            dueNanos = nowNanos + PAUSE_NANOS;
            BitSet own = reached.get();
            boolean lacks = own.cardinality() < logs;
            if (lacks && lacked) {
                backend.askOtherGateways((gateway, theirs) -> onAnswer(gateway, theirs, nowNanos));
            }
            lacked = lacks;
            answers.values().removeIf(answer -> !lacks || nowNanos - answer.askedNanos > ANSWER_LASTS_NANOS);
            judge(own);
        }
        return dueNanos;
    }

    private void onAnswer(String gateway, BitSet theirs, long askedNanos) {
        Answer before = answers.get(gateway);
        BitSet twice = before == null ? new BitSet() : (BitSet) before.last.clone();
        twice.and(theirs);
        answers.put(gateway, new Answer(theirs, twice, askedNanos));
    }

    private void judge(BitSet own) {
        BitSet elsewhere = new BitSet();
        outdone = false;
        for (Answer answer : answers.values()) {
            elsewhere.or(answer.twice);
            outdone |= answer.twice.cardinality() > own.cardinality()
                    && own.stream().allMatch(answer.twice::get);
        }
        elsewhere.andNot(own);
        cutFrom = elsewhere;
    }
}
