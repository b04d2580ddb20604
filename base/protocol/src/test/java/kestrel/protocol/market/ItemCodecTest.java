package kestrel.protocol.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.client.Notice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ItemCodecTest {
    private static final Level LEVEL = new Level(5, 6, 7);
    private static final Print TRADE = new Print(8, 9, 10, 11, Side.SELL);
    private static final Update UPDATE =
            new Update(1, 2, 3, 4, List.of(LEVEL), List.of(), List.of(TRADE), LEVEL, null, true);

    static List<Item> items() {
        Pair pair = new Pair(1, "A-B", 1, 0, 100, 7, 10, 25, 1000, 0);
        return List.of(
                new Depth(
                        1,
                        2,
                        3,
                        List.of(LEVEL),
                        List.of(new Level(Long.MAX_VALUE, 1, 2), LEVEL),
                        4,
                        PairState.HALTED,
                        Auction.NONE),
                UPDATE,
                new Reversal(1, 2, 3, TRADE.asReversed()),
                new PairNews(2, new Notice.PairChanged(3, Notice.Change.FEES, pair)));
    }

    @ParameterizedTest
    @MethodSource("items")
    void anItemComesBackWholeOrNotAtAll(Item item) {
        byte[] bytes = ItemCodec.write(item, new Encoder()).toArray();
        assertThat(ItemCodec.read(Decoder.of(bytes))).isEqualTo(item);
        for (int length = 0; length < bytes.length; length++) {
            Decoder cut = new Decoder().wrap(bytes, 0, length);
            assertThatThrownBy(() -> ItemCodec.read(cut)).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void anUpdateHasTheDocumentedBytes() {
        assertThat(HexFormat.of()
                        .formatHex(ItemCodec.write(UPDATE, new Encoder()).toArray()))
                .isEqualTo("0101020304" + "01050607" + "00" + "0108090a0b0100" + "01050607" + "00" + "01");
    }
}
