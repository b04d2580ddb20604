package kestrel.funds.fixstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.Rules;
import org.junit.jupiter.api.Test;

class SessionStoresTest {
    private static final int BLOCK_BYTES = 512;
    private static final int BLOCKS = 4000;
    private static final int KEPT_BLOCKS = 10;
    private static final int START = (BLOCKS - KEPT_BLOCKS) * BLOCK_BYTES + 8;

    private final Memory memory = new Memory();
    private final Rules rules = new Rules(memory);
    private final SessionStores stores = new SessionStores(memory, rules);
    private final byte[] bytes = new byte[BLOCKS * BLOCK_BYTES];

    SessionStoresTest() {
        new Random(1).nextBytes(bytes);
        rules.begin(Rulebook.V0_6_0);
    }

    @Test
    void aLongTrimGivesItsRoomBackAtOnceAndItsMemoryAFewBlocksWithEachSeal() {
        rules.begin(Rulebook.V0_7);
        int busy = filledAndTrimmed(1);
        assertThat(stores.bytes()).isEqualTo(KEPT_BLOCKS * BLOCK_BYTES);

        for (int held = BLOCKS; held > KEPT_BLOCKS; held = stores.heldBlocks()) {
            stores.seal(busy, START);
            assertThat(held - stores.heldBlocks()).isBetween(1, 4);
            assertThat(stores.bytes()).isEqualTo(KEPT_BLOCKS * BLOCK_BYTES);
        }

        Encoder kept = new Encoder();
        stores.read(busy, START, bytes.length, kept);
        assertThat(kept.toArray()).isEqualTo(Arrays.copyOfRange(bytes, START, bytes.length));
    }

    @Test
    void oneStoresTrimFreesNothingOfAnothersAndARemovedStoreLeavesNone() {
        rules.begin(Rulebook.V0_7);
        int first = filledAndTrimmed(1);
        int second = filledAndTrimmed(2);
        assertThat(stores.heldBlocks()).isEqualTo(2 * BLOCKS);

        stores.remove(second);
        stores.remove(first);

        assertThat(stores.heldBlocks()).isZero();
        assertThat(stores.bytes()).isZero();
    }

    @Test
    void aBusyStoreFreesTwiceWhatItAddsAndKeepsTheRightBytesThroughASecondTrim() {
        rules.begin(Rulebook.V0_7);
        int busy = filledAndTrimmed(1);

        stores.append(busy, new Decoder().wrap(bytes, 0, 1500 * BLOCK_BYTES));
        stores.seal(busy, bytes.length + 1400 * BLOCK_BYTES);

        assertThat(stores.heldBlocks()).isEqualTo(BLOCKS + 1500 - 2 * 1500);
        assertThat(stores.bytes()).isEqualTo(100 * BLOCK_BYTES);
        IntStream.range(0, BLOCKS).forEach(_ -> stores.seal(busy, 0));
        assertThat(stores.heldBlocks()).isEqualTo(100);
        Encoder kept = new Encoder();
        stores.read(busy, stores.start(busy), stores.end(busy), kept);
        assertThat(kept.toArray()).isEqualTo(Arrays.copyOfRange(bytes, 1400 * BLOCK_BYTES, 1500 * BLOCK_BYTES));
    }

    @Test
    void quietStoresHoldOnlySoMuchThatIsTrimmed() {
        rules.begin(Rulebook.V0_7);

        IntStream.range(0, 40).forEach(this::filledAndTrimmed);

        assertThat((long) stores.heldBlocks() * BLOCK_BYTES - stores.bytes()).isBetween(60L << 20, 64L << 20);
    }

    @Test
    void underTheRulesOfTheReleaseBeforeATrimFreesEverythingAtOnce() {
        filledAndTrimmed(1);

        assertThat(stores.heldBlocks()).isEqualTo(KEPT_BLOCKS);
    }

    private int filledAndTrimmed(long name) {
        int store = stores.open(1, name, 1);
        stores.append(store, Decoder.of(bytes));
        stores.seal(store, START);
        return store;
    }
}
