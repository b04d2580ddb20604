package kestrel.state;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Pair;
import org.jspecify.annotations.Nullable;

/** The pairs that a derived service has been told about, and how far each one's two sequences have come. A pair's listings share those. */
public final class PairRegistry {
    private final LongArray pairSeqs;
    private final LongArray tradeSeqs;
    private @Nullable Pair[] terms = new Pair[0];
    private int[] idsSinceOrigin = {};

    public PairRegistry(Memory memory) {
        pairSeqs = memory.newArray();
        tradeSeqs = memory.newArray();
    }

    /** Lists a pair, or changes its fees or band. Its assets and grid give open orders their meaning, so they stay. */
    public void list(Pair pair) {
        if (pair.id() >= terms.length) {
            terms = Arrays.copyOf(terms, Math.max(pair.id() + 1, terms.length * 2));
            idsSinceOrigin = Arrays.copyOf(idsSinceOrigin, terms.length);
        }
        Pair old = terms[pair.id()];
        Invariant.check(
                old == null
                        || (old.base() == pair.base()
                                && old.quote() == pair.quote()
                                && old.lotUnits() == pair.lotUnits()
                                && old.tickLotUnits() == pair.tickLotUnits()),
                "a listed pair keeps its assets and its grid");
        terms[pair.id()] = pair;
        idsSinceOrigin[pair.id()] = pair.id() - pair.origin();
    }

    public Pair get(int id) {
        Pair pair = id >= 0 && id < terms.length ? terms[id] : null;
        if (pair == null) {
            throw Invariant.broken("pair " + id + " is used before it is listed");
        }
        return pair;
    }

    public boolean has(int id) {
        return id < terms.length && terms[id] != null;
    }

    public boolean isEmpty() {
        return terms.length == 0;
    }

    public List<Pair> all() {
        return Arrays.stream(terms).filter(Objects::nonNull).toList();
    }

    public long nextPairSeq(int id) {
        return pairSeqs.add(originOf(id), 1);
    }

    public long nextTradeSeq(int id) {
        return tradeSeqs.add(originOf(id), 1);
    }

    public long lastPairSeq(int id) {
        return pairSeqs.get(originOf(id));
    }

    /** For a service that no longer counts requests, after it has loaded an older snapshot. */
    public void forgetPairSeqs() {
        for (int id = 0; id < terms.length; id++) {
            if (pairSeqs.get(id) != 0) {
                pairSeqs.set(id, 0);
            }
        }
    }

    public long lastTradeSeq(int id) {
        return tradeSeqs.get(originOf(id));
    }

    public void save(Encoder out) {
        out.list(all(), Pair::write);
    }

    public void load(Decoder in) {
        in.list(Pair::read).forEach(this::list);
    }

    private int originOf(int id) {
        return id < idsSinceOrigin.length ? id - idsSinceOrigin[id] : id;
    }
}
