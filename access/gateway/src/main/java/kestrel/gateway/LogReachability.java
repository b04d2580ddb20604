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
    private static final int STEADY_LOOKS = 4;

    /** {@code twice} is what the answer before had too, since gateways notice a change at different moments. */
    private record Answer(BitSet last, BitSet twice, long askedNanos) {}

    private final Backend backend;
    private final int logs;
    private final Supplier<BitSet> reached;
    private final Map<String, Answer> answers = new HashMap<>();
    /** By log, in how many looks in a row this gateway was found cut from it. */
    private final int[] cutLooks;
    /** Never changed once it is here. */
    private volatile BitSet cutFrom = new BitSet();

    private boolean outdone;
    private boolean lacked;
    private long lackedSince;
    private boolean isAlone;
    private long dueNanos;

    LogReachability(Backend backend, int logs, Supplier<BitSet> reached) {
        this.backend = backend;
        this.logs = logs;
        cutLooks = new int[logs];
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

    /**
     * What the lack of so many shards should count against this gateway. A twin that is slow for all has each gateway lack other
     * shards from moment to moment, and clients would tour the gateways for the lowest count. So beyond the first, a shard counts
     * only if another gateway has steadily reached it meanwhile, or if none can be asked.
     */
    int weigh(int lackedShards, int shards) {
        if (lackedShards <= 1 || isAlone) {
            return lackedShards;
        }
        int steadilyCut = 0;
        for (int shard = 0; shard < shards; shard++) {
            steadilyCut += cutLooks[shard] == STEADY_LOOKS ? 1 : 0;
        }
        return Math.clamp(steadilyCut, 1, lackedShards);
    }

    @Override
    public long step(long nowNanos) {
        if (nowNanos >= dueNanos) {
            dueNanos = nowNanos + PAUSE_NANOS;
            BitSet own = reached.get();
            boolean lacks = own.cardinality() < logs;
            if (lacks && lacked) {
                backend.askOtherGateways((gateway, theirs) -> onAnswer(gateway, theirs.reached(), nowNanos));
            }
            lackedSince = lacked ? lackedSince : nowNanos;
            lacked = lacks;
            answers.values().removeIf(answer -> !lacks || nowNanos - answer.askedNanos > ANSWER_LASTS_NANOS);
            isAlone = lacks && answers.isEmpty() && nowNanos - lackedSince >= ANSWER_LASTS_NANOS;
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
        for (int log = 0; log < logs; log++) {
            cutLooks[log] = elsewhere.get(log) ? Math.min(cutLooks[log] + 1, STEADY_LOOKS) : 0;
        }
    }
}
