package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Venue;

/**
 * A halt, freeze or revocation that was made while partition 0 was away. The order log gives it to every partition. The others obey
 * it at once, and partition 0 decides it, as any action, when it is back. See journal/stopping-without-partition-0.md.
 *
 * @param number rises in the order of the order log, which gives it
 * @param operation one that {@link Operation#onlyStops}
 */
public record Stopgap(long number, String keyId, long operationId, Operation operation) {
    public static final long UNNUMBERED = 0;

    public static Stopgap read(Decoder in) {
        return new Stopgap(in.varint(), in.text(), in.i64(), Operation.read(in));
    }

    public void write(Encoder out) {
        operation.write(out.varint(number).text(keyId).i64(operationId));
    }

    public Stopgap numbered(long given) {
        return new Stopgap(given, keyId, operationId, operation);
    }

    public boolean stopsPair(int pair) {
        return operation instanceof SetHalted || (operation instanceof SetPairState set && set.pair() == pair);
    }

    public boolean stopsAnyPair() {
        return operation instanceof SetHalted || operation instanceof SetPairState;
    }

    /** The pair as partition 0 will announce it. */
    public Pair applyTo(Pair pair) {
        return !stopsPair(pair.id()) || pair.state().hasEnded()
                ? pair
                : pair.withState(operation instanceof SetPairState set ? set.state() : PairState.HALTED);
    }

    /** A request does not name its key, so a revocation counts for all of the key's accounts. */
    public boolean stopsAccount(long account, Venue venue) {
        return switch (operation) {
            case SetFrozen set -> set.account() == account;
            case RevokeKey(String revoked) -> {
                Key key = venue.key(revoked);
                yield key != null && key.covers(account, account);
            }
            default -> false;
        };
    }
}
