package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import kestrel.protocol.client.ReportWriter;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlainResultTest {
    private int shortcuts;

    @Property(tries = 500)
    void theShortcutGivesAClientTheSameBytes(@ForAll long seed) {
        Random random = new Random(seed);
        Encoder entry = entry(random, 1 + random.nextInt(40), random.nextBoolean() ? 20 : 63, 50 * random.nextInt(3));
        // What follows an entry in its array looks like more of it.
        Encoder array = new Encoder().raw(entry).raw(entry(random, 20, 20, 0));
        for (int i = 0; i < 3 && random.nextBoolean(); i++) {
            array.array()[entry.size() + i] = (byte) LaneRecord.RESTING.firstByte();
        }
        byte[] bytes = Arrays.copyOf(array.array(), entry.size() + random.nextInt(150));

        assertThat(reports(bytes, entry.size(), true)).isEqualTo(reports(bytes, entry.size(), false));
    }

    @Example
    void mostNamedRequestsTakeTheShortcutToo() {
        Encoder entry = entry(new Random(1), 1000, 53, 100);

        reports(entry.array(), entry.size(), true);

        assertThat(shortcuts).isBetween(600, 900);
    }

    @Example
    void mostRequestsTakeTheShortcut() {
        Encoder entry = entry(new Random(1), 1000, 20, 0);

        reports(entry.array(), entry.size(), true);

        assertThat(shortcuts).isBetween(600, 900);
    }

    /** The frame for the even accounts, and then whose each request was. */
    private List<Object> reports(byte[] entry, int length, boolean withShortcut) {
        Encoder frame = new Encoder(0);
        ReportWriter writer = new ReportWriter();
        writer.start(1, 2, 3, 4, frame);
        List<Long> named = new ArrayList<>();
        ResultReader in = new ResultReader().wrap(new Decoder().wrap(entry, 0, length));
        while (in.hasNext()) {
            if (withShortcut && in.nextPlain()) {
                shortcuts++;
                named.addAll(List.of(in.plain.account, in.plain.clientOrderId));
                if (in.plain.account % 2 == 0) {
                    writer.forRequester(in.plain);
                }
                continue;
            }
            LaneRecord kind = in.next();
            if (kind == LaneRecord.REQUEST) {
                named.addAll(List.of(in.request.account, in.request.clientOrderId));
            }
            if (in.request.account % 2 == 0) {
                writer.forRequester(kind, in);
            }
            if (kind == LaneRecord.TRADE) {
                writer.forMaker(kind, in);
            }
        }
        return List.of(Arrays.toString(frame.toArray()), named, in.leavesWork());
    }

    private static Encoder entry(Random random, int requests, int bits, int percentNamed) {
        Encoder out = new Encoder();
        ResultWriter writer = new ResultWriter().wrap(out);
        writer.referToNames(true);
        Request request = new Request();
        for (int i = 0; i < requests; i++) {
            long account = random.nextBoolean() ? request.account : number(random, bits);
            int session = random.nextBoolean() ? request.session : random.nextInt(1 << 20);
            long number = random.nextBoolean() ? request.number + 1 : number(random, bits);
            fill(request, account, random, bits);
            if (random.nextInt(100) < percentNamed) {
                name(request, random);
            }
            request.session = session;
            request.number = number;
            writer.request(request, i + 1);
            events(writer, request, random, bits);
        }
        if (random.nextInt(5) == 0) {
            writer.putOff(random.nextBoolean());
        }
        return out;
    }

    private static void fill(Request request, long account, Random random, int bits) {
        long id = number(random, bits);
        int pair = (int) number(random, Math.min(bits, 31));
        long price = number(random, bits);
        TimeInForce tif = TimeInForce.values()[random.nextInt(4)];
        switch (random.nextInt(20)) {
            case 0 -> request.remove(account, pair, id, Removal.EXPIRY);
            case 1, 2, 3, 4, 5, 6 -> request.cancel(account, id, pair, number(random, bits));
            case 7, 8, 9 -> request.replace(account, id, pair, number(random, bits), price, 7);
            default -> request.limit(account, id, pair, Side.BUY, tif, price, number(random, bits));
        }
        request.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        request.market = random.nextInt(8) == 0;
        request.maxSpend = number(random, bits);
        request.locked = number(random, bits);
    }

    private static void name(Request request, Random random) {
        request.withOnce().withLabel(text(random)).withSelfTrade(SelfTrade.values()[random.nextInt(2)]);
        if (request.action != Action.NEW) {
            request.withTargetName(text(random));
        }
        switch (random.nextInt(40)) {
            case 0 -> request.withValidUntil(5);
            case 1 -> request.withExpiry(5);
            case 2 -> request.withStop(5);
            default -> {}
        }
    }

    private static String text(Random random) {
        return random.nextInt(4) == 0
                ? ""
                : "~A 0".repeat(12).substring(random.nextInt(RequestOptions.MAX_LABEL_CHARS));
    }

    private static void events(ResultWriter writer, Request request, Random random, int bits) {
        switch (random.nextInt(25)) {
            case 0 -> writer.trade(new Trade());
            case 1 -> writer.ownMakerDone(number(random, bits) | 1, Side.SELL, 5);
            case 2 -> writer.orderState(new OrderState("label", 1, 2, 3, 4));
            case 3 -> writer.visitedInVain(300);
            default -> {}
        }
        for (int left = random.nextInt(20) == 0 ? 3 : 1 + random.nextInt(2); left > 0; left--) {
            if (request.isTracked() && random.nextInt(4) > 0) {
                String label = List.of(
                                request.label().toString(), request.targetName().toString(), text(random))
                        .get(random.nextInt(3));
                writer.orderState(
                        OrderState.stored(label, number(random, bits), 9, random.nextInt(2), number(random, bits)));
            }
            if (random.nextBoolean()) {
                writer.resting(number(random, bits), number(random, bits));
            } else {
                Subject subject = random.nextBoolean() ? Subject.REQUEST : Subject.TARGET;
                Outcome outcome = Outcome.values()[random.nextInt(Outcome.OTHER.ordinal())];
                writer.done(subject, request.side, outcome, number(random, bits));
            }
        }
    }

    private static long number(Random random, int bits) {
        return random.nextLong() >>> (Long.SIZE - 1 - random.nextInt(bits));
    }
}
