package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Decoder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Tracks where a FIX session has quotes: for each account and pair, whether the ladder there is still this session's,
 * and whether any of its levels stand or are on their way. Another session may take a pair over, and this decides which
 * one is told of the fills. It is kept in the session store.
 */
final class QuotedPairs {
    static final int MAX_PAIRS = 16_384;

    /** Of a ladder that has had events which the session missed. */
    private static final int UNCOUNTED = -1;

    /** The last id of a pair that an earlier release recorded. */
    private static final long UNRECORDED = Long.MAX_VALUE;

    record Key(long account, int pair) {}

    /** What the session store has of a pair. */
    private record Stored(boolean isOwn, int levels, boolean isOnItsWay, long lastId) {}

    record Level(long quoteId, Side side, long price) {}

    private static final class Quoted {
        boolean isOwn;
        /** How many of the session's own stand. */
        int levels;
        /** No quote of the session's with a higher id has placed levels, unless it is on its way. */
        long lastId;
        /** Those that have ended since {@link #startListing}, which the listing may or may not show. Null unless they are being counted. */
        @Nullable
        Set<Level> ended;

        // Of this connection's quotes that place levels.
        int undecided;
        long sentId;
        long unreportedId;
        long acceptedAt;
        /** Whether an earlier connection had a quote on its way. */
        boolean isInherited;

        Stored stored() {
            boolean isOnItsWay = undecided > 0 || unreportedId != 0 || isInherited;
            return new Stored(isOwn, levels, isOnItsWay, isOnItsWay ? Math.max(lastId, sentId) : lastId);
        }

        /** A level of a later quote shows that another session has taken the pair over, although this one missed that. */
        void onLevelOf(long quoteId) {
            if (quoteId > stored().lastId) {
                disown();
            }
        }

        void disown() {
            isOwn = false;
            levels = 0;
        }

        void count(Set<Level> listed) {
            if (ended != null) {
                levels = (int)
                        listed.stream().filter(Predicate.not(ended::contains)).count();
            } else if (listed.isEmpty()) {
                levels = 0;
            }
            listed.forEach(level -> onLevelOf(level.quoteId));
        }

        boolean isInUse() {
            return levels != 0 || stored().isOnItsWay;
        }
    }

    private final SessionStore sessionStore;
    private final NavigableMap<Key, Quoted> pairs =
            new TreeMap<>(Comparator.comparingLong(Key::account).thenComparingInt(Key::pair));
    private long acceptances;
    private boolean mayHaveUnused = true;

    QuotedPairs(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    /** Goes before a quote that places levels is sent. Returns false if there is no room. */
    boolean add(Request quote) {
        if (pairs.size() >= MAX_PAIRS && mayHaveUnused && !has(quote.account, quote.pair)) {
            // The session store forgets them at its next restatement.
            pairs.values().removeIf(quoted -> !quoted.isInUse());
            mayHaveUnused = false;
        }
        if (pairs.size() < MAX_PAIRS) {
            pairs.computeIfAbsent(new Key(quote.account, quote.pair), _ -> new Quoted());
        }
        change(quote.account, quote.pair, quoted -> {
            quoted.sentId = Math.max(quoted.stored().isOnItsWay ? quoted.sentId : 0, quote.clientOrderId);
            quoted.undecided++;
        });
        return has(quote.account, quote.pair);
    }

    /** For each quote that {@link #add} has taken. */
    void onDecided(Request quote, boolean accepted) {
        change(quote.account, quote.pair, quoted -> {
            quoted.undecided--;
            if (accepted) {
                quoted.unreportedId = Math.max(quoted.unreportedId, quote.clientOrderId);
                quoted.lastId = Math.max(quoted.lastId, quote.clientOrderId);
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

    void onReplaced(Request quote, boolean isOwn, int levels) {
        change(quote.account, quote.pair, quoted -> {
            if (isOwn) {
                quoted.lastId = Math.max(quote.clientOrderId, quoted.isInherited ? quoted.lastId : quoted.unreportedId);
            }
            quoted.isOwn = isOwn;
            quoted.levels = isOwn ? levels : 0;
        });
    }

    /** For an event of a level that no quote has caused. */
    void onLevel(Report event) {
        change(event.account, event.pair, quoted -> {
            quoted.onLevelOf(Math.max(event.clientOrderId, event.lastQuote));
            if (event.event != Event.DONE) {
                return;
            }
            if (event.removal != null) {
                quoted.levels = 0;
            } else if (quoted.levels > 0) {
                quoted.levels--;
            } else if (quoted.levels == UNCOUNTED && quoted.ended != null) {
                quoted.ended.add(new Level(event.clientOrderId, requireNonNull(event.side), event.levelPrice));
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

    /** For a gap. An earlier release's record does not say whether a quote was on its way, and a fill is better told twice than never. */
    void assumeOwn() {
        changeEach(_ -> true, quoted -> quoted.isOwn |= quoted.lastId == UNRECORDED);
    }

    /**
     * A quote that keeps every level leaves no trace in them, so only its number shows that the pair was taken over. Call this
     * once all that funds had accepted when it gave the number has been told.
     */
    void onLastQuote(Key key, long number) {
        change(key.account, key.pair, quoted -> {
            if (quoted.levels == UNCOUNTED && number > quoted.lastId) {
                quoted.disown();
            }
        });
    }

    /** For pairs whose events the session misses. What may stand there counts until {@link #onListed}. */
    void doubt(Predicate<Key> isMissed) {
        changeEach(isMissed, quoted -> {
            quoted.isOwn |= quoted.isInUse();
            quoted.levels = quoted.isInUse() ? UNCOUNTED : 0;
            quoted.ended = null;
        });
    }

    /** For a listing that has all events told so far, and none that are still untold at {@link #onListed}. Only such a one can count. */
    void startListing() {
        pairs.values().forEach(quoted -> quoted.ended = quoted.levels == UNCOUNTED ? new HashSet<>() : null);
    }

    boolean hasUncounted(Accounts followed) {
        return pairs.entrySet().stream()
                .anyMatch(each -> each.getValue().levels == UNCOUNTED && followed.contains(each.getKey().account));
    }

    /** Notes a listed order, if it is a level where the session has quoted. */
    void collect(OpenOrder listed, Map<Key, Set<Level>> ladders) {
        if (listed.level() && has(listed.account(), listed.pair())) {
            ladders.computeIfAbsent(new Key(listed.account(), listed.pair()), _ -> new HashSet<>())
                    .add(new Level(
                            listed.clientOrderId(),
                            listed.side(),
                            listed.state().price()));
        }
    }

    /** Takes what {@link #collect} has made of a whole listing. */
    void onListed(Map<Key, Set<Level>> ladders, Accounts followed) {
        for (Key key : pairs.keySet()) {
            Set<Level> listed = ladders.getOrDefault(key, Set.of());
            change(key.account, key.pair, quoted -> {
                if (quoted.levels == UNCOUNTED && followed.contains(key.account)) {
                    quoted.count(listed);
                }
                quoted.ended = null;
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
    Stream<Key> inUse() {
        return pairs.entrySet().stream()
                .filter(each -> each.getValue().isInUse())
                .map(Map.Entry::getKey);
    }

    void clear() {
        pairs.clear();
    }

    void restate() {
        pairs.forEach((key, quoted) -> write(key, quoted.stored()));
    }

    void load(SessionStoreRecord kind, Decoder in) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            clear();
        } else if (kind == SessionStoreRecord.QUOTED_PAIR) {
            Quoted quoted = new Quoted();
            pairs.put(new Key(in.varint(), in.count()), quoted);
            quoted.isOwn = in.flag();
            if (in.hasRemaining()) {
                quoted.levels = (int) in.signed();
                quoted.isInherited = in.flag();
            } else if (quoted.isOwn) {
                quoted.levels = UNCOUNTED;
            }
            quoted.lastId = in.hasRemaining() ? in.varint() : UNRECORDED;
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
        sessionStore
                .begin(SessionStoreRecord.QUOTED_PAIR)
                .varint(key.account)
                .varint(key.pair)
                .flag(stored.isOwn)
                .signed(stored.levels)
                .flag(stored.isOnItsWay)
                .varint(stored.lastId);
        sessionStore.finish();
    }
}
