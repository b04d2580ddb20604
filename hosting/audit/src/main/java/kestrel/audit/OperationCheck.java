package kestrel.audit;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Stamp;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.legacy.SplitPartition;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReversalVote;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetAside;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import org.jspecify.annotations.Nullable;

/**
 * The part of the audit that checks the ledger against operators' actions: the keys that made them, the terms that they
 * set, their freezes and their reversals.
 */
final class OperationCheck {

    /** A leader looks for a new version of the venue several times a second. */
    private static final long HEARING_MICROS = 2_000_000;

    private record Reversal(ReverseTrade claimed, long stamp) {}

    private final Findings findings;
    private final Set<String> revoked = new HashSet<>();
    /** By account, the stamp of its freeze. */
    private final Map<Long, Long> frozen = new HashMap<>();

    private final Map<TradeId, Reversal> reversals = new LinkedHashMap<>();
    /** By shard, the stamp from which it was first set aside, and that at which it was last brought back. */
    private final Map<Integer, Long> heldFrom = new HashMap<>();

    private final Map<Integer, Long> broughtBack = new HashMap<>();
    /** By partition, its first record that the operations so far would have stopped. */
    private final Map<Integer, Long> unheardSince = new HashMap<>();

    private long version;
    private boolean onePartition;

    OperationCheck(Findings findings, int firstPartitions) {
        this.findings = findings;
        onePartition = firstPartitions == 1;
    }

    /** A pair's new terms come just before the operation that made them. */
    void onOperation(long stamp, Operated done, Function<Integer, @Nullable Pair> terms) {
        onePartition &= !(done.operation() instanceof AddPartition || done.operation() instanceof SplitPartition);
        if (done.operation().isHousekeeping()) {
            return;
        }
        if (done.operation() instanceof ReversalVote) {
            // A step on the way to a reversal, which makes no version and moves no money.
            return;
        }
        if (done.venueVersion() <= version) {
            report(done, "follows version " + version);
        }
        version = done.venueVersion();
        unheardSince.clear();
        if (revoked.contains(done.keyId())) {
            report(done, "was made with a revoked key");
        }
        switch (done.operation()) {
            case RevokeKey(String keyId) -> revoked.add(keyId);
            case SetFrozen(long account, boolean freeze) -> {
                var _ = freeze ? frozen.putIfAbsent(account, stamp) : frozen.remove(account);
            }
            case SetFees(int pair, int maker, int taker) ->
                requireTerms(done, terms.apply(pair), now -> now.withFees(maker, taker));
            case SetProtection(int pair, Protection protection) ->
                requireTerms(done, terms.apply(pair), now -> now.withProtection(protection));
            case SetPairState(int pair, PairState state) ->
                requireTerms(done, terms.apply(pair), now -> now.withState(state));
            case ReverseTrade reversal -> {
                if (reversals.put(reversal.trade(), new Reversal(reversal, stamp)) != null) {
                    report(done, "reverses a trade for the second time");
                }
            }
            case SetAside(int shard, long from) -> heldFrom.merge(shard, from, Math::min);
            case BringBack(int shard) -> broughtBack.put(shard, stamp);
            default -> {}
        }
    }

    /** No input that a shard matched at this stamp was accepted before the one returned. */
    long earliestInput(int shard, long stamp) {
        return broughtBack.isEmpty() || broughtBack.getOrDefault(shard, 0L) != stamp
                ? stamp
                : heldFrom.getOrDefault(shard, stamp);
    }

    boolean hasOnePartition() {
        return onePartition;
    }

    /** Other partitions hear of a halt or a freeze a moment later, so only the batches of partition 0 are held to its stamp. */
    static boolean knowsAtOnce(long stamp) {
        return Stamp.partition(stamp) == 0;
    }

    /**
     * Whether another partition's record is in the moment that it takes to hear of the latest operation. That runs from its first
     * record to need the excuse, since a partition that was away hears only once it is back.
     */
    boolean isStillHearing(long stamp) {
        long first = unheardSince.computeIfAbsent(Stamp.partition(stamp), _ -> stamp);
        return Stamp.micros(stamp) - Stamp.micros(first) <= HEARING_MICROS;
    }

    /** Whether it has been, without a break, since before a stamp. */
    boolean isFrozen(long account, long stamp) {
        return !frozen.isEmpty() && frozen.getOrDefault(account, Long.MAX_VALUE) < stamp;
    }

    /** A reversal names its trade only after that has gone by, so this reads the ledger again if there is one. */
    void checkReversals(Cut cut) {
        if (reversals.isEmpty()) {
            return;
        }
        LedgerReader reader = new LedgerReader();
        try (Entries ledger = cut.read(ServiceNames.SETTLEMENT, Cursor.START)) {
            while (!reversals.isEmpty() && ledger.next()) {
                reader.wrap(ledger.payload()).visit(ledger.stamp(), (stamp, kind, record) -> {
                    if (kind == LedgerRecord.TRADE) {
                        match(stamp, record.trade);
                    }
                });
            }
        }
        reversals
                .keySet()
                .forEach(
                        id -> findings.add("ledger: the reversal of trade %d of pair %d undoes no earlier trade exactly"
                                .formatted(id.tradeSeq(), id.pair())));
    }

    private void match(long stamp, LedgerTrade trade) {
        TradeId id = TradeId.of(trade);
        Reversal reversal = reversals.get(id);
        if (reversal != null && stamp < reversal.stamp && reversal.claimed.undoes(stamp, trade)) {
            reversals.remove(id);
        }
    }

    private void requireTerms(Operated done, @Nullable Pair now, UnaryOperator<Pair> change) {
        if (now == null || !change.apply(now).equals(now)) {
            report(done, "did not give the pair those terms");
        }
    }

    private void report(Operated done, String problem) {
        findings.add("ledger: operation %d, %s by key %s, %s"
                .formatted(done.venueVersion(), Words.of(done.operation().kind()), done.keyId(), problem));
    }
}
