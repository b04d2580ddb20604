package kestrel.fix;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.Decoder;

/** The pairs that a session has ever quoted for each account, and whether the ladder there is now its own. Kept on its tape. */
final class QuotedPairs {
    static final int MAX_PAIRS = 16_384;

    private record Key(long account, int pair) {}

    private final Tape tape;
    private final NavigableMap<Key, Boolean> isOwn =
            new TreeMap<>(Comparator.comparingLong(Key::account).thenComparingInt(Key::pair));

    QuotedPairs(Tape tape) {
        this.tape = tape;
    }

    /** Goes before a quote is sent. Returns false if there is no room. */
    boolean add(long account, int pair) {
        if (!has(account, pair) && isOwn.size() < MAX_PAIRS) {
            put(new Key(account, pair), false);
        }
        return has(account, pair);
    }

    boolean has(long account, int pair) {
        return !isOwn.isEmpty() && isOwn.containsKey(new Key(account, pair));
    }

    boolean isOwn(long account, int pair) {
        return !isOwn.isEmpty() && isOwn.getOrDefault(new Key(account, pair), false);
    }

    void setOwn(long account, int pair, boolean own) {
        if (own != isOwn(account, pair)) {
            put(new Key(account, pair), own);
        }
    }

    boolean ownsAny() {
        return isOwn.containsValue(true);
    }

    /** Nobody can tell who quoted last in a gap, and a fill is better told twice than never. */
    void assumeOwn() {
        List.copyOf(isOwn.keySet()).forEach(key -> setOwn(key.account, key.pair, true));
    }

    List<Integer> pairsOf(long account) {
        return isOwn.subMap(new Key(account, 0), new Key(account, Integer.MAX_VALUE)).keySet().stream()
                .map(Key::pair)
                .toList();
    }

    List<Long> accounts() {
        return isOwn.keySet().stream().map(Key::account).distinct().toList();
    }

    void clear() {
        isOwn.clear();
    }

    void restate() {
        isOwn.forEach(this::write);
    }

    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            clear();
        } else if (kind == TapeRecord.QUOTED_PAIR) {
            isOwn.put(new Key(in.varint(), in.count()), in.flag());
        }
    }

    private void put(Key key, boolean own) {
        isOwn.put(key, own);
        write(key, own);
    }

    private void write(Key key, boolean own) {
        tape.begin(TapeRecord.QUOTED_PAIR).varint(key.account).varint(key.pair).flag(own);
        tape.finish();
    }
}
