package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class EncodingTest {
    private static final Venue VENUE = new Venue(
            9,
            new Listing(2, 40, List.of(new Asset(0, "€", 2)), List.of(new Pair(0, "A-B", 1, 2, 3, 4, 5, 6, 7, 8))),
            List.of(new Key("k", Key.hash("secret"), Key.Access.TRADE, 1, Long.MAX_VALUE)),
            new Placement(List.of(List.of("a", "b"), List.of("c"))));

    @Property
    void valuesSurviveTheTrip(@ForAll long number, @ForAll int small, @ForAll byte[] blob) {
        Encoder out = new Encoder(1);
        out.varint(number).signed(number).i64(number).i32(small).blob(blob).flag(true);

        Decoder in = new Decoder().wrap(out);
        assertThat(new long[] {in.varint(), in.signed(), in.i64()}).containsOnly(number);
        assertThat(in.i32()).isEqualTo(small);
        assertThat(in.blob()).isEqualTo(blob);
        assertThat(in.flag()).isTrue();
        assertThat(in.hasRemaining()).isFalse();
    }

    @Property
    void wideVarintsAreTheSameBytes(
            @ForAll long bits, @ForAll @IntRange(max = 63) int shift, @ForAll @IntRange(max = 9) int following) {
        long number = (bits * 0x9E37_79B9_7F4A_7C15L) >>> shift;
        byte[] usual = new Encoder().varint(number).toArray();
        byte[] wide = new byte[2 * Encoder.MAX_VARINT_BYTES];

        int end = Bytes.putWideVarint(wide, 0, number);
        assertThat(Arrays.copyOf(wide, end)).isEqualTo(usual);

        Arrays.fill(wide, end, wide.length, (byte) bits);
        Decoder in = new Decoder().wrap(wide, 0, end + following);
        assertThat(in.wideVarint()).isEqualTo(number);
        assertThat(in.remaining()).isEqualTo(following);
        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> new Decoder().wrap(wide, 0, end - 1).wideVarint());
    }

    @Example
    void numbersHaveTheirDocumentedBytes() {
        assertThat(new Encoder().varint(300).signed(-2).i32(0x01020304).toArray())
                .containsExactly(0xAC, 0x02, 3, 4, 3, 2, 1);
    }

    @Example
    void aVenueSurvivesTheTripAndNoPrefixOfItParses() {
        Encoder out = new Encoder();
        VENUE.write(out);

        assertThat(Venue.read(new Decoder().wrap(out))).isEqualTo(VENUE);
        for (int length = 0; length < out.size(); length++) {
            assertMalformed(Venue::read, new Decoder().wrap(out.array(), 0, length));
        }
    }

    @Example
    void malformedValuesAreRefused() {
        byte[] endless = new byte[20];
        Arrays.fill(endless, (byte) 0x80);

        assertMalformed(Decoder::varint, Decoder.of(endless));
        assertMalformed(Decoder::count, new Decoder().wrap(new Encoder().varint(-1)));
        assertMalformed(Decoder::count, new Decoder().wrap(new Encoder().varint(1L << 31)));
        assertMalformed(Decoder::blob, new Decoder().wrap(new Encoder().varint(Integer.MAX_VALUE)));
        assertMalformed(in -> in.code(Side.values()), Decoder.of(new byte[] {2}));
    }

    @Property
    void aFeeIsTheCeilingOfItsRateAndAtMostWhatWasReceived(
            @ForAll @LongRange(max = Long.MAX_VALUE) long received, @ForAll @IntRange(max = 20_000) int bps) {
        BigInteger exact = BigInteger.valueOf(received)
                .multiply(BigInteger.valueOf(bps))
                .add(BigInteger.valueOf(9_999))
                .divide(BigInteger.valueOf(10_000));

        assertThat(Pair.fee(received, bps))
                .isEqualTo(exact.min(BigInteger.valueOf(received)).longValueExact());
    }

    /** Ordinals are stored in logs, so constants may only be appended. */
    @Example
    void wireCodesNeverChange() {
        assertThat(codes(Action.values())).isEqualTo("new cancel replace mass_cancel remove quote protect");
        assertThat(codes(Side.values())).isEqualTo("buy sell");
        assertThat(codes(TimeInForce.values())).isEqualTo("gtc ioc fok post_only");
        assertThat(codes(Subject.values())).startsWith("request target maker own_maker");
        assertThat(codes(Key.Access.values())).startsWith("read trade operate");
        assertThat(codes(LaneRecord.values())).startsWith("request trade resting done pair transfer");
        assertThat(codes(Outcome.values()))
                .startsWith("filled cancelled expired would_cross not_fillable self_trade applied too_late short_lock");
        assertThat(codes(Reason.values()))
                .startsWith("shard_recovering overloaded disk_full results_pending insufficient_funds duplicate_id"
                        + " unknown_pair unknown_asset unknown_account off_tick off_lot bad_price bad_quantity"
                        + " bad_amount bad_id bad_tif overflow forbidden batch_mismatch at_capacity");
    }

    private static String codes(Enum<?>[] values) {
        return Arrays.stream(values).map(Words::of).collect(Collectors.joining(" "));
    }

    private static void assertMalformed(Consumer<Decoder> reader, Decoder in) {
        assertThatExceptionOfType(MalformedException.class).isThrownBy(() -> reader.accept(in));
    }
}
