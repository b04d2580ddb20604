package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import kestrel.protocol.ledger.LedgerReader;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LaneFormatTest {
    @Property(tries = 100)
    void aRunOfRequestsSurvivesTheTrip(@ForAll long seed, @ForAll boolean accepted) {
        RequestCodec codec = accepted ? RequestCodec.forAccepted() : RequestCodec.forSent();
        List<Request> requests = requests(new Random(seed), accepted);
        Encoder out = new Encoder();
        requests.forEach(request -> codec.write(request, out));

        codec.reset();
        Decoder in = new Decoder().wrap(out);
        Request read = new Request();
        for (Request request : requests) {
            codec.read(in.u8(), in, read);
            assertThat(read).usingRecursiveComparison().isEqualTo(request);
        }
        assertThat(in.hasRemaining()).isFalse();
    }

    @Example
    void aSliceHoldsRequestsPairsAndTransfersAndStartsAfreshWhenEmptied() {
        Pair pair = new Pair(1, "A-B", 2, 3, 4, 5, 6, 7, 8, 9);
        Transfer transfer = new Transfer().set(1, 2, -3);
        Request cancel = new Request().cancel(5, 60, 1, 40);
        Encoder out = new Encoder();
        SliceWriter writer = new SliceWriter(out);
        writer.request(cancel);
        out.clear();
        writer.pair(pair);
        writer.request(cancel);
        writer.transfer(transfer);

        SliceReader in = new SliceReader().wrap(new Decoder().wrap(out));
        assertThat(List.of(in.next(), in.next(), in.next()))
                .containsExactly(LaneRecord.PAIR, LaneRecord.REQUEST, LaneRecord.TRANSFER);
        assertThat(in.pair()).isEqualTo(pair);
        assertThat(in.request).usingRecursiveComparison().isEqualTo(cancel);
        assertThat(in.transfer).usingRecursiveComparison().isEqualTo(transfer);
    }

    @Example
    void eachResultNamesItsSubject() {
        Trade trade = new Trade();
        trade.read(Decoder.of(new byte[] {1, 2, 3, 4, 1, 6, 7, 8, 9, 10}));
        Encoder out = new Encoder();
        ResultWriter writer = new ResultWriter().wrap(out);
        writer.request(new Request().replace(5, 60, 1, 40, 100, 3), 77);
        writer.trade(trade);
        writer.done(Subject.MAKER, Side.SELL, Outcome.FILLED, 0);
        writer.resting(2, 11);
        writer.done(Subject.REQUEST, Side.BUY, Outcome.APPLIED, 12);

        ResultReader in = new ResultReader().wrap(new Decoder().wrap(out));
        assertThat(List.of(in.next(), in.next())).containsExactly(LaneRecord.REQUEST, LaneRecord.TRADE);
        assertThat(in.pairSeq).isEqualTo(77);
        assertThat(in.trade).usingRecursiveComparison().isEqualTo(trade);
        assertThat(next(in)).isEqualTo("DONE 2 3 SELL 0");
        assertThat(in.endsOrder()).isTrue();
        assertThat(next(in)).isEqualTo("RESTING 5 40 BUY 11");
        assertThat(next(in)).isEqualTo("DONE 5 60 BUY 12");
        assertThat(in.endsOrder()).isFalse();
    }

    @Example
    void aRecordOfTheWrongLogIsRefused() {
        Encoder result = new Encoder();
        new ResultWriter().wrap(result).resting(1, 0);
        Encoder slice = new Encoder();
        new SliceWriter(slice).transfer(new Transfer());

        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(new SliceReader().wrap(new Decoder().wrap(result))::next);
        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(new ResultReader().wrap(new Decoder().wrap(slice))::next);
    }

    @Property(tries = 3_000)
    void readingAnyBytesAndPastTheirEndFailsOnlyAsMalformed(@ForAll byte[] bytes) {
        SliceReader slice = new SliceReader();
        ResultReader results = new ResultReader();
        if (catchThrowable(() -> slice.wrap(Decoder.of(bytes))) instanceof MalformedException
                || catchThrowable(() -> results.wrap(Decoder.of(bytes))) instanceof MalformedException) {
            return;
        }
        LedgerReader ledger = new LedgerReader()
                .wrap(new Decoder().wrap(new Encoder().varint(0).raw(bytes, 0, bytes.length)));

        for (Runnable next : List.<Runnable>of(slice::next, results::next, ledger::next)) {
            assertThat(catchThrowable(() -> {
                        for (int record = 0; record <= bytes.length; record++) {
                            next.run();
                        }
                    }))
                    .isInstanceOf(MalformedException.class);
        }
    }

    private static String next(ResultReader in) {
        return in.next() + " " + in.account + " " + in.clientOrderId + " " + in.side + " " + in.released;
    }

    private static List<Request> requests(Random random, boolean accepted) {
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            Request request = new Request();
            long account = any(random);
            long id = any(random);
            int pair = (int) any(random);
            Side side = Side.values()[random.nextInt(2)];
            TimeInForce tif = TimeInForce.values()[random.nextInt(4)];
            switch (random.nextInt(4)) {
                case 0 -> request.limit(account, id, pair, side, tif, any(random), any(random));
                case 1 -> request.market(account, id, pair, side, any(random), any(random));
                case 2 -> request.cancel(account, id, pair, any(random));
                default -> request.replace(account, id, pair, any(random), any(random), any(random));
            }
            request.number = random.nextBoolean() ? index + 1 : any(random);
            request.session = accepted ? random.nextInt(2) : 0;
            request.locked = accepted && request.action != Action.CANCEL ? any(random) : 0;
            requests.add(request);
        }
        return requests;
    }

    /** Often a repeat of the value before, which the codec leaves out. */
    private static long any(Random random) {
        return random.nextBoolean() ? random.nextInt(2) : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    @Example
    void aStateRefersToALabelThatItsRequestHasAndReadsTheSame() {
        List<String> labels = List.of("ORD-1", "ORD-2", "other", "", "ORD-1");
        Encoder repeating = statesWith(labels, false);
        Encoder referring = statesWith(labels, true);

        assertThat(repeating.size() - referring.size()).isEqualTo(3 * "ORD-1".length());
        for (Encoder entry : List.of(repeating, referring)) {
            ResultReader in = new ResultReader().wrap(new Decoder().wrap(entry));
            List<String> read = new ArrayList<>();
            while (in.hasNext()) {
                in.next();
                if (in.states.requester != null) {
                    read.add(in.states.requester.label());
                }
            }
            assertThat(read).containsExactly("ORD-1", "ORD-2", "other", "", "ORD-1", "ORD-1");
        }
    }

    /** The last state is in an uncross, whose trade takes the request's place. */
    private static Encoder statesWith(List<String> labels, boolean refers) {
        Encoder out = new Encoder();
        ResultWriter writer = new ResultWriter().wrap(out);
        writer.referToNames(refers);
        Request replace = new Request().replace(5, 60, 1, 40, 100, 3);
        writer.request(replace.withLabel("ORD-2").withTargetName("ORD-1"), 77);
        for (String label : labels) {
            writer.orderState(new OrderState(label, 100, 3, 0, 0));
            writer.resting(3, 0);
        }
        writer.cross(replace, 78, new Trade());
        writer.orderState(new OrderState("ORD-1", 100, 3, 3, 300));
        writer.done(Subject.REQUEST, Side.BUY, Outcome.FILLED, 0);
        return out;
    }
}
