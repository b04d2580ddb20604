package kestrel.web;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.client.Accounts;

/**
 * Bounds the private streams on which one key follows any one account. Each stream is a client inside the gateway's process, and
 * every event of the account makes work for all of them. Safe from any thread.
 */
final class FollowerShares {
    static final int MAX_STREAMS = 256;

    /** Twice the slices that a gateway serves for a key. It bounds the work of a change. */
    private static final int MAX_STEPS = 1 << 17;

    static final String RULE = "on one gateway a key may follow an account on " + MAX_STREAMS + " streams, and "
            + MAX_STEPS / 2 + " ranges in all";

    /** By key: the accounts at which the count of streams changes, and the count from there on. */
    private final Map<String, NavigableMap<Long, Integer>> counts = new HashMap<>();

    /** For slices that are plain ranges. */
    synchronized boolean tryTake(String keyId, Accounts accounts) {
        boolean fits = add(keyId, accounts, 1);
        if (!fits) {
            release(keyId, accounts);
        }
        return fits;
    }

    synchronized void release(String keyId, Accounts accounts) {
        add(keyId, accounts, -1);
    }

    /** Returns whether the key is then within its bounds. */
    private boolean add(String keyId, Accounts accounts, int change) {
        NavigableMap<Long, Integer> steps = counts.computeIfAbsent(keyId, _ -> new TreeMap<>());
        boolean fits = true;
        for (Accounts.Slice range : accounts.slices()) {
            long[] edges = range.last() == Long.MAX_VALUE
                    ? new long[] {range.first()}
                    : new long[] {range.first(), range.last() + 1};
            for (long edge : edges) {
                steps.putIfAbsent(edge, countBefore(edge, steps));
            }
            for (var step :
                    steps.subMap(range.first(), true, range.last(), true).entrySet()) {
                step.setValue(step.getValue() + change);
                fits &= step.getValue() <= MAX_STREAMS;
            }
            for (long edge : edges) {
                steps.remove(edge, countBefore(edge, steps));
            }
        }
        if (steps.isEmpty()) {
            counts.remove(keyId);
        }
        return fits && steps.size() <= MAX_STEPS;
    }

    private static int countBefore(long account, NavigableMap<Long, Integer> steps) {
        Map.Entry<Long, Integer> step = steps.lowerEntry(account);
        return step == null ? 0 : step.getValue();
    }
}
