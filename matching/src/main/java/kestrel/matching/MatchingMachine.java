package kestrel.matching;

import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Pair;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.SliceReader;
import kestrel.state.DerivedMachine;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/** One matching shard: turns its slices of the funds log into results. */
public final class MatchingMachine implements DerivedMachine {
    private final SliceReader slice = new SliceReader();
    private final ResultWriter results = new ResultWriter();
    private final PairRegistry pairs;
    private final Books books;
    private final Matcher matcher;

    public MatchingMachine(Memory memory) {
        pairs = new PairRegistry(memory);
        books = new Books(memory);
        matcher = new Matcher(pairs, books, results);
    }

    @Override
    public void apply(int source, long stamp, Decoder in, Encoder out) {
        slice.wrap(in);
        results.wrap(out);
        while (slice.hasNext()) {
            switch (slice.next()) {
                case REQUEST -> matcher.process(slice.request);
                case PAIR -> pairs.list(slice.pair());
                default -> throw Invariant.broken("a shard gets only requests and listings");
            }
        }
    }

    @Override
    public void save(Encoder out) {
        pairs.save(out);
    }

    @Override
    public void load(Decoder in) {
        pairs.load(in);
    }

    public List<Pair> pairs() {
        return pairs.all();
    }

    public long lastPairSeq(int pair) {
        return pairs.lastPairSeq(pair);
    }

    public long lastTradeSeq(int pair) {
        return pairs.lastTradeSeq(pair);
    }

    public int openOrders() {
        return books.size();
    }

    /** Null unless the order is resting. */
    public @Nullable OpenOrder order(long account, long clientOrderId) {
        int order = books.find(account, clientOrderId);
        return order == RecordTable.NONE ? null : describe(order);
    }

    /** In no particular order. */
    public void forEachOrder(Consumer<OpenOrder> action) {
        books.forEach(order -> action.accept(describe(order)));
    }

    private OpenOrder describe(int order) {
        return new OpenOrder(
                books.account(order),
                books.clientOrderId(order),
                books.pair(order),
                books.side(order),
                books.price(order),
                books.total(order),
                books.open(order));
    }
}
