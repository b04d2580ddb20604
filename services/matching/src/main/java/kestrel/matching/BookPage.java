package kestrel.matching;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Phase;
import kestrel.protocol.Side;
import kestrel.state.RecordTable;

/**
 * The resting orders in a range of a shard's slots, which is few enough that reading them does not hold up matching.
 * Twins use the same slots, so the pages of one reading may come from either.
 *
 * @param sequences where each pair stands, on the last page only
 * @param hasPublicIds false, and every order's is zero, under the rules before 0.7
 */
public record BookPage(int nextSlot, List<Order> orders, List<Sequence> sequences, boolean hasPublicIds) {
    public static final int FIRST_SLOT = 1;

    private static final int SLOTS = 2048;
    private static final Side[] SIDES = Side.values();

    /** Only an iceberg has a display quantity. Any other order shows all its open lots. */
    public record Order(
            long account,
            long id,
            int pair,
            Side side,
            long price,
            long open,
            long publicId,
            long displayLots,
            long shown) {
        private static Order read(Decoder in) {
            long account = in.varint();
            long id = in.varint();
            int pair = in.count();
            Side side = in.code(SIDES);
            long price = in.varint();
            long open = in.varint();
            return new Order(account, id, pair, side, price, open, 0, 0, open);
        }

        private Order withRest(Decoder in) {
            long publicId = in.signed();
            long displayLots = in.varint();
            return new Order(
                    account, id, pair, side, price, open, publicId, displayLots, displayLots == 0 ? open : in.varint());
        }

        /** A quote's level has no id of its own. */
        public boolean isLevel() {
            return id < 0;
        }
    }

    public record Sequence(int pair, long pairSeq, Phase phase, long pauseEndMicros, long referencePrice) {
        private static void write(MatchingMachine machine, int pair, Encoder out) {
            out.varint(pair).varint(machine.lastPairSeq(pair)).code(machine.phase(pair));
            out.varint(machine.pauseEndMicros(pair)).varint(machine.referencePrice(pair));
        }

        private static Sequence read(Decoder in) {
            return new Sequence(in.count(), in.varint(), in.code(Phase.values()), in.varint(), in.varint());
        }
    }

    public boolean isLast() {
        return nextSlot == RecordTable.NONE;
    }

    public static void write(MatchingMachine machine, int firstSlot, Encoder out) {
        Books books = machine.books();
        Encoder rest = new Encoder();
        int next = books.forEach(firstSlot, SLOTS, order -> {
            out.flag(true).varint(books.account(order)).varint(books.clientOrderId(order));
            out.varint(books.pair(order)).code(books.side(order));
            out.varint(books.price(order)).varint(books.open(order));
            rest.signed(machine.publicIds.of(order));
            if (Traits.has(books.traits(order), Traits.ICEBERG)) {
                RestingOrder iceberg = machine.resting(order);
                rest.varint(iceberg.conditions().displayLots()).varint(iceberg.shownLots());
            } else {
                rest.varint(0);
            }
        });
        out.flag(false).varint(next);
        out.list(
                next == RecordTable.NONE ? machine.pairs() : List.of(),
                (pair, to) -> Sequence.write(machine, pair.id(), to));
        // Last, where a gateway of 0.6.0 leaves them unread.
        if (machine.publicIds.areGiven()) {
            out.blob(rest);
        }
    }

    public static BookPage read(Decoder in) {
        List<Order> orders = new ArrayList<>();
        while (in.flag()) {
            orders.add(Order.read(in));
        }
        int nextSlot = in.count();
        List<Sequence> sequences = in.list(Sequence::read);
        boolean hasPublicIds = in.hasRemaining();
        if (hasPublicIds) {
            Decoder rest = in.blob(new Decoder());
            orders.replaceAll(order -> order.withRest(rest));
        }
        return new BookPage(nextSlot, orders, sequences, hasPublicIds);
    }
}
