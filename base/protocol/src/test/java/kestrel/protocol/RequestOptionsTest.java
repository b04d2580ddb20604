package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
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
        copy.with(OrderField.SEQUENCE, 56);
        copy.with(OrderField.ORIGIN, -78);
        copy.with(OrderField.NAME_CHECK, 9);
        copy.with(OrderField.STATES_SIDE, 1);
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
            assertThat(read).usingRecursiveComparison().isEqualTo(request);
        }
        assertThat(in.hasRemaining()).isFalse();
    }

    private static byte[] bytes(RequestCodec codec, Request... requests) {
        Encoder out = new Encoder();
        for (Request request : requests) {
            codec.write(request, out);
        }
        return out.toArray();
    }
}
