package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ShortNamesTest {
    @Example
    void aNameLeavesOutWhatItSharesWithTheLatestLabel() {
        List<Request> requests = List.of(
                new Request().cancel(7, 9, 3, 8).withOnce().withLabel("ORD-2").withTargetName("ORD-1"),
                new Request().cancel(7, 10, 3, 9).withOnce().withLabel("ORD-10"));

        assertThat(hex(slice(requests, Rulebook.V0_8)))
                .isEqualTo("02070000128380700200054f52442d328431" + "4200000283805002" + "04063130");
    }

    @Property(tries = 300)
    void aShardLogsTheSameBytesWhicheverFormItsSliceHas(@ForAll long seed) {
        List<Request> requests = requests(new Random(seed));
        Encoder plain = new Encoder();
        RequestCodec codec = RequestCodec.forAccepted();
        requests.forEach(request -> codec.write(request, plain));
        Encoder before = slice(requests, Rulebook.V0_7);

        assertThat(hex(before)).isEqualTo(hex(plain));
        assertThat(hex(logged(slice(requests, Rulebook.V0_8)))).isEqualTo(hex(logged(before)));
    }

    @Property(tries = 2000)
    void aDamagedSliceFailsOnlyAsMalformed(@ForAll long seed) {
        Random random = new Random(seed);
        Encoder slice = slice(requests(random), Rulebook.V0_8);
        slice.array()[random.nextInt(slice.size())] = (byte) random.nextInt();

        Throwable failure = catchThrowable(() -> logged(slice));

        assertThat(failure == null
                        || failure instanceof MalformedException
                        || failure instanceof UnknownFormatException)
                .as("%s", failure)
                .isTrue();
    }

    /** The writer has had another slice before. */
    private static Encoder slice(List<Request> requests, Rulebook rules) {
        Encoder out = new Encoder();
        SliceWriter writer = new SliceWriter(out, rules);
        requests.forEach(writer::request);
        out.clear();
        requests.forEach(writer::request);
        return out;
    }

    private static Encoder logged(Encoder slice) {
        Encoder entry = new Encoder();
        Decoder in = new Decoder().wrap(slice);
        ResultWriter results = new ResultWriter().wrap(entry);
        results.follow(in);
        for (SliceReader reader = new SliceReader().wrap(in); reader.isAtRequest(); ) {
            int start = reader.offset();
            reader.next();
            results.nextIsAt(start, reader.offset());
            results.request(reader.request, 1);
        }
        return entry;
    }

    private static List<Request> requests(Random random) {
        List<Request> requests = new ArrayList<>();
        String name = "";
        for (int i = 0; i < 30; i++) {
            long id = 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE));
            int pair = random.nextInt(1 << random.nextInt(17));
            Request request = switch (random.nextInt(3)) {
                case 0 -> new Request().limit(5, id, pair, Side.SELL, TimeInForce.GTC, 100, 3);
                case 1 -> new Request().cancel(6, id, pair, id / 2);
                default -> new Request().replace(6, id, pair, id / 2, 100, 3);
            };
            name = after(name, random);
            request.withLabel(random.nextBoolean() ? name : "")
                    .withTargetName(random.nextBoolean() ? after(name, random) : "")
                    .withValidUntil(random.nextInt(8) / 7);
            requests.add(random.nextInt(8) == 0 ? request : request.withOnce());
        }
        return requests;
    }

    private static String after(String name, Random random) {
        int length = random.nextBoolean() ? name.length() : random.nextInt(RequestOptions.MAX_LABEL_CHARS + 1);
        StringBuilder next = new StringBuilder(name.substring(0, random.nextInt(Math.min(length, name.length()) + 1)));
        while (next.length() < length) {
            next.append((char) random.nextInt('a', 'd'));
        }
        return next.toString();
    }

    private static String hex(Encoder bytes) {
        return HexFormat.of().formatHex(bytes.toArray());
    }
}
