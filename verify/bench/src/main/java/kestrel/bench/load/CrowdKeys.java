package kestrel.bench.load;

import kestrel.client.Client;
import kestrel.cluster.Credential;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.IssueKey;

/**
 * The keys among which a crowd's connections are divided, since the venue shares its queues and memory by key. They are derived
 * from the operator's secret, so every generator and every later run finds the same ones.
 */
public final class CrowdKeys {
    /** A run with at least this many connections is a crowd. */
    public static final int COUNT = 100;

    private static final int TAG_CHARS = 8;

    private CrowdKeys() {}

    /** Issues those that no earlier run has. */
    public static void issue(Credential operator, Generators load) {
        Venue venue = load.call(Client::venue);
        for (int index = 0; index < COUNT; index++) {
            Credential key = of(operator, index);
            if (venue.key(key.id()) == null) {
                Key issued = new Key(key.id(), Key.hash(key.secret()), Key.Access.TRADE, 1, Long.MAX_VALUE);
                var _ = load.call(client -> client.operate(new IssueKey(issued)));
            }
        }
    }

    static Credential of(Credential operator, int index) {
        // An id is never issued twice, so a new secret needs new ids.
        String tag = Key.hash(operator.secret() + ":bench").substring(0, TAG_CHARS);
        return new Credential("bench-" + tag + "-" + index, Key.hash(operator.secret() + ":bench:" + index));
    }
}
