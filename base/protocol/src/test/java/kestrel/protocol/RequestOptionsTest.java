package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

class RequestOptionsTest {
    private static final RequestOptions ALL = new RequestOptions(
            true, "~".repeat(RequestOptions.MAX_LABEL_CHARS), 5, Long.MAX_VALUE, SelfTrade.CANCEL_BOTH);

    @Example
    void aPlainRequestGainsNoByte() {
        assertThat(bytes(RequestCodec.forSent(), order())).containsExactly(0x81, 7, 18, 3, 100, 5);
    }

    @Example
    void optionsAndMassCancelsSurviveTheTripAndDoNotStick() {
        survive(
                RequestCodec.forSent(),
                order().with(ALL),
                order(),
                new Request().massCancel(7, 10, Request.ALL_PAIRS).with(RequestOptions.NONE.withOnce()),
                new Request().massCancel(7, 11, 3),
                new Request().cancel(7, 12, 3, 9));
    }

    @Example
    void whatShowsACopysPlaceSurvivesTheTrip() {
        Request copy = order().with(ALL);
        copy.resent = true;
        copy.firstSentMicros = 1234;
        copy.withSequence(56);
        copy.withOrigin(-78);
        copy.withNameCheck(9);
        copy.withStatesSide(true).withStatesNoExpiry(true).withTargetName("ORD-1");
        survive(RequestCodec.forSent(), copy, order().with(ALL));
    }

    @Example
    void whatFundsAddsSurvivesTheTrip() {
        Request timed = order().with(ALL);
        timed.expiresByTimer = true;
        Request removal = new Request().remove(7, 3, 9, Removal.DISCONNECT);
        removal.quantity = 40;
        survive(RequestCodec.forAccepted(), timed, order().with(ALL), removal);
    }

    @Example
    void aClientCannotSendARemoval() {
        Decoder in = Decoder.of(bytes(RequestCodec.forSent(), new Request().remove(7, 3, 9, Removal.EXPIRY)));
        assertThatThrownBy(() -> RequestCodec.forSent().read(in.u8(), in, new Request()))
                .isInstanceOf(MalformedException.class);
    }

    @Example
    void aLabelIsShortPrintableAscii() {
        for (String bad : List.of(ALL.label() + "~", "a\nb", "a\0", "é")) {
            assertThatThrownBy(() -> ALL.withLabel(bad)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> RequestOptions.readLabel(new Decoder().wrap(new Encoder().text(bad))))
                    .isInstanceOf(MalformedException.class);
        }
    }

    @Example
    void aShorterLabelLeavesNothingOfALongerOne() {
        Request request = order().with(ALL).withLabel("abcdefghi");

        assertThat(request.label().words()).isEqualTo(2);
        assertThat(IntStream.range(1, Label.MAX_WORDS).mapToLong(request.label()::word))
                .containsExactly((long) 'i', 0L, 0L, 0L, 0L);
        assertThat(request.cancel(7, 12, 3, 9).label().word(0)).isZero();
    }

    /** A gateway must refuse every block that a funds leader of 0.6.0 could not read. */
    @Example
    void aBlockIsMalformedExactlyIfTheGeneralReaderSaysSo() {
        Request full =
                order().withSequence(1L << 40).withOrigin(-7).withNameCheck(9).withStatesSide(true);
        full.withTargetName("ORD-1").withStatesNoExpiry(true).withStop(4);
        Encoder out = new Encoder();
        OptionValues.writeBlock(full, full.flags, full.fields(), out);
        Random random = new Random(1);
        int malformed = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] block = out.toArray();
            for (int changes = random.nextInt(3); changes >= 0; changes--) {
                block[random.nextInt(block.length)] = (byte) random.nextInt(random.nextBoolean() ? 14 : 256);
            }
            boolean isMalformed = fails(() -> Fields.readAny(Decoder.of(block)));
            assertThat(fails(() -> OptionValues.readBlock(Decoder.of(block), order())))
                    .isEqualTo(isMalformed);
            malformed += isMalformed ? 1 : 0;
        }
        assertThat(malformed).isBetween(1000, 19_000);
    }

    private static boolean fails(Runnable read) {
        try {
            read.run();
            return false;
        } catch (MalformedException _) {
            return true;
        }
    }

    private static Request order() {
        Request order = new Request().limit(7, 9, 3, Side.BUY, TimeInForce.GTC, 100, 5);
        order.number = 1;
        return order;
    }

    private static void survive(RequestCodec codec, Request... requests) {
        Decoder in = Decoder.of(bytes(codec, requests));
        codec.reset();
        Request read = new Request();
        for (Request request : requests) {
            codec.read(in.u8(), in, read);
            // The values of options that a reused request no longer has stay behind.
            assertThat(read).usingRecursiveComparison().ignoringFields("values").isEqualTo(request);
            assertThat(valuesOf(new Request().copyFrom(read))).isEqualTo(valuesOf(request));
        }
        assertThat(in.hasRemaining()).isFalse();
    }

    private static List<Object> valuesOf(Request request) {
        return List.of(
                request.options(),
                request.sequence(),
                request.origin(),
                request.nameCheck(),
                request.targetName().toString());
    }

    private static byte[] bytes(RequestCodec codec, Request... requests) {
        Encoder out = new Encoder();
        for (Request request : requests) {
            codec.write(request, out);
        }
        return out.toArray();
    }
}
