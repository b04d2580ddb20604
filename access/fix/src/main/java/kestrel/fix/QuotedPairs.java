package kestrel.fix;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.protocol.Decoder;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;

/**
 * The pairs that a session has quoted for each account, whether the ladder there is its own, and whether any of that stands or is
 * on its way. Kept on its tape.
 */
final class QuotedPairs {
    static final int MAX_PAIRS = 16_384;

    /** Of a ladder that has had events which the session missed. */
    private static final int UNCOUNTED = -1;

    record Key(long account, int pair) {}

    /** What the tape has of a pair. */
    private record Stored(boolean isOwn, int levels, boolean isOnItsWay) {}

    private static final class Quoted {
        boolean isOwn;
        /** How many of the session's own stand. */
        int levels;
        /** Whether one may have ended since {@link #startListing}, which the listing may or may not show. */
        boolean hasShrunk = true;

        // Of this connection's quotes that place levels.
        int undecided;
        long unreportedId;
        long acceptedAt;
        /** Whether an earlier connection had a quote on its way. */
        boolean isInherited;

        Stored stored() {
            return new Stored(isOwn, levels, undecided > 0 || unreportedId != 0 || isInherited);
        }

        boolean isInUse() {
            return levels != 0 || stored().isOnItsWay;
        }
    }

    private final Tape tape;
    private final NavigableMap<Key, Quoted> pairs =
            new TreeMap<>(Comparator.comparingLong(Key::account).thenComparingInt(Key::pair));
    private long acceptances;
    private boolean mayHaveUnused = true;

    QuotedPairs(Tape tape) {
        this.tape = tape;
    }

    /** Goes before a quote that places levels is sent. Returns false if there is no room. */
    boolean add(Request quote) {
        if (pairs.size() >= MAX_PAIRS && mayHaveUnused && !has(quote.account, quote.pair)) {
            // The tape forgets them at its next restatement.
            pairs.values().removeIf(quoted -> !quoted.isInUse());
            mayHaveUnused = false;
        }
        if (pairs.size() < MAX_PAIRS) {
            pairs.computeIfAbsent(new Key(quote.account, quote.pair), _ -> new Quoted());
        }
        change(quote.account, quote.pair, quoted -> quoted.undecided++);
        return has(quote.account, quote.pair);
    }

    /** For each quote that {@link #add} has taken. */
    void onDecided(Request quote, boolean accepted) {
        change(quote.account, quote.pair, quoted -> {
            quoted.undecided--;
            if (accepted) {
                quoted.unreportedId = Math.max(quoted.unreportedId, quote.clientOrderId);
                quoted.acceptedAt = ++acceptances;
            }
        });
    }

    /** For any session's quote or pull. Ids rise, so no quote with a lower one can still place levels. */
    void onReported(Request quote) {
        change(quote.account, quote.pair, quoted -> {
            if (quote.clientOrderId >= quoted.unreportedId) {
                quoted.unreportedId = 0;
            }
        });
    }

    void onReplaced(long account, int pair, boolean isOwn, int levels) {
        change(account, pair, quoted -> {
            quoted.isOwn = isOwn;
            quoted.levels = isOwn ? levels : 0;
        });
    }

    /** {@code isOfAll} if the whole ladder goes with it. */
    void onLevelEnded(long account, int pair, boolean isOfAll) {
        change(account, pair, quoted -> {
            quoted.hasShrunk = true;
            if (isOfAll) {
                quoted.levels = 0;
            } else if (quoted.levels > 0) {
                quoted.levels--;
            }
        });
    }

    boolean has(long account, int pair) {
        return !pairs.isEmpty() && pairs.containsKey(new Key(account, pair));
    }

    boolean isOwn(long account, int pair) {
        Quoted quoted = pairs.isEmpty() ? null : pairs.get(new Key(account, pair));
        return quoted != null && quoted.isOwn;
    }

    boolean ownsAny() {
        return pairs.values().stream().anyMatch(quoted -> quoted.isOwn);
    }

    /** Nobody can tell who quoted last in a gap, and a fill is better told twice than never. */
    void assumeOwn() {
        changeEach(_ -> true, quoted -> quoted.isOwn = true);
    }

    /** For pairs whose events the session misses. What may stand there counts until {@link #onListed}. */
    void doubt(Predicate<Key> isMissed) {
        changeEach(isMissed, quoted -> {
            quoted.levels = quoted.isInUse() ? UNCOUNTED : 0;
            quoted.hasShrunk = true;
        });
    }

    /** For a listing that has all events told so far, and none that are still untold at {@link #onListed}. Only such a one can count. */
    void startListing() {
        pairs.values().forEach(quoted -> quoted.hasShrunk = false);
    }

    /** Counts a listed order, if it is a level where the session has quoted. */
    void collect(OpenOrder listed, Map<Key, Integer> ladders) {
        if (listed.level() && has(listed.account(), listed.pair())) {
            ladders.merge(new Key(listed.account(), listed.pair()), 1, Integer::sum);
        }
    }

    /** Takes what {@link #collect} has made of a whole listing. */
    void onListed(Map<Key, Integer> ladders, Accounts followed) {
        for (Key key : pairs.keySet()) {
            int listed = ladders.getOrDefault(key, 0);
            change(key.account, key.pair, quoted -> {
                if (quoted.levels == UNCOUNTED
                        && followed.contains(key.account)
                        && (listed == 0 || !quoted.hasShrunk)) {
                    quoted.levels = listed;
                }
            });
        }
    }

    long mark() {
        return acceptances;
    }

    /** As {@link SentOrders#dropDecidedBy}. */
    void dropDecidedBy(long mark, Accounts followed) {
        changeEach(key -> followed.contains(key.account), quoted -> {
            quoted.isInherited = false;
            quoted.unreportedId = quoted.acceptedAt <= mark ? 0 : quoted.unreportedId;
        });
    }

    List<Integer> pairsOf(long account) {
        return pairs.subMap(new Key(account, 0), new Key(account, Integer.MAX_VALUE)).keySet().stream()
                .map(Key::pair)
                .toList();
    }

    /** Those in which the session has a ladder, or one on its way. */
    List<Long> accountsInUse() {
        return pairs.entrySet().stream()
                .filter(each -> each.getValue().isInUse())
                .map(each -> each.getKey().account)
                .distinct()
                .toList();
    }

    void clear() {
        pairs.clear();
    }

    void restate() {
        pairs.forEach((key, quoted) -> write(key, quoted.stored()));
    }

    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            clear();
        } else if (kind == TapeRecord.QUOTED_PAIR) {
            Quoted quoted = new Quoted();
            pairs.put(new Key(in.varint(), in.count()), quoted);
            quoted.isOwn = in.flag();
            if (in.hasRemaining()) {
                quoted.levels = (int) in.signed();
                quoted.isInherited = in.flag();
            } else if (quoted.isOwn) {
                quoted.levels = UNCOUNTED;
            }
        }
    }

    private void changeEach(Predicate<Key> isMeant, Consumer<Quoted> change) {
        pairs.keySet().stream().filter(isMeant).forEach(key -> change(key.account, key.pair, change));
    }

    private void change(long account, int pair, Consumer<Quoted> change) {
        Key key = new Key(account, pair);
        Quoted quoted = pairs.get(key);
        if (quoted != null) {
            Stored before = quoted.stored();
            change.accept(quoted);
            mayHaveUnused |= !quoted.isInUse();
            if (!before.equals(quoted.stored())) {
                write(key, quoted.stored());
            }
        }
    }

    private void write(Key key, Stored stored) {
        tape.begin(TapeRecord.QUOTED_PAIR)
                .varint(key.account)
                .varint(key.pair)
                .flag(stored.isOwn)
                .signed(stored.levels)
                .flag(stored.isOnItsWay);
        tape.finish();
    }
}
