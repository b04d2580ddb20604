package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.UnknownFormatException;
import org.junit.jupiter.api.Test;

class MemoryTest {
    private static final int PAGE = LongArray.PAGE_WORDS;
    private static final int CHUNK = LongArray.MAX_CHUNK_WORDS;

    private final Memory memory = new Memory();
    private final LongArray array = memory.newArray();
    /** Each as "page=first word". */
    private final List<String> handedOver = new ArrayList<>();

    @Test
    void anArrayIsZeroUntilWrittenAndHoldsOnlyWhatWasTouched() {
        array.set(50_000_000, 7);

        assertThat(array.get(50_000_000)).isEqualTo(7);
        assertThat(array.get(0)).isZero();
        assertThat(array.get(90_000_000)).isZero();
        assertThat(memory.bytes()).isBetween(1L, 1L << 20);
    }

    @Test
    void aSnapshotOfAnEarlierReleaseLoadsWithItsAdditionsEmptyAndSalted() {
        Memory old = new Memory();
        RecordTable stored = old.newTable(1);
        old.salt(99);
        stored.set(stored.insert(1, 2), 0, 3);
        Memory next = new Memory();
        RecordTable added = next.addedIn(Rulebook.V0_3).newTable(4);
        RecordTable kept = next.newTable(1);

        old.startCapture(new Encoder())
                .sweep((id, page, words, offset) ->
                        next.loadPage(id, page, Arrays.copyOfRange(words, offset, offset + PAGE)));
        Encoder counters = new Encoder().u8(0);
        stored.save(counters);
        next.finishLoad(new Decoder().wrap(counters));

        assertThat(kept.get(kept.find(1, 2), 0)).isEqualTo(3);
        assertThat(added.size()).isZero();
        assertThat(added.hash.of(5, 6)).isEqualTo(stored.hash.of(5, 6));
    }

    @Test
    void whatOneReleaseAddedIsNotMovedByWhatTheNextAdds() {
        Memory old = new Memory();
        RecordTable stored = old.addedIn(Rulebook.V0_3).newTable(1);
        stored.set(stored.insert(1, 2), 0, 3);
        Memory next = new Memory();
        RecordTable added = next.addedIn(Rulebook.V0_4).newTable(4);
        RecordTable kept = next.addedIn(Rulebook.V0_3).newTable(1);

        old.startCapture(new Encoder())
                .sweep((id, page, words, offset) ->
                        next.loadPage(id, page, Arrays.copyOfRange(words, offset, offset + PAGE)));
        Encoder counters = new Encoder().u8(1).varint(1);
        stored.save(counters);
        next.finishLoad(new Decoder().wrap(counters));

        assertThat(kept.get(kept.find(1, 2), 0)).isEqualTo(3);
        assertThat(added.size()).isZero();
    }

    @Test
    void rulesBeginInOrderAndNeverGoBack() {
        Rules rules = new Rules(memory);
        assertThat(rules.boundWork()).isFalse();

        rules.begin(Rulebook.named(2));
        assertThat(rules.boundWork()).isTrue();
        assertThat(rules.active()).isEqualTo(Rulebook.V0_3);

        rules.begin(Rulebook.LATEST);
        rules.begin(Rulebook.V0_3);
        assertThat(rules.active()).isEqualTo(Rulebook.LATEST);
    }

    @Test
    void aSnapshotHasNothingOfRulesThatAreNotActive() {
        Memory earlier = new Memory(Rulebook.V0_2);
        Memory later = new Memory(Rulebook.V0_2);
        List<Rules> rules = List.of(new Rules(earlier), new Rules(later));
        rules.forEach(each -> each.begin(Rulebook.V0_4));
        RecordTable added = later.addedIn(Rulebook.V0_5).newTable(1);
        assertThat(snapshotOf(later)).isEqualTo(snapshotOf(earlier));

        added.insert(1, 2);
        assertThatThrownBy(() -> snapshotOf(later)).hasMessageContaining("empty until the rules that added it begin");

        rules.forEach(each -> each.begin(Rulebook.V0_5));
        assertThat(snapshotOf(later)).isNotEqualTo(snapshotOf(earlier));
    }

    @Test
    void norHasThatOfAMachineWithoutRules() {
        assertThat(snapshotOf(new Memory(Rulebook.V0_4)).getLast()).startsWith("[" + Rulebook.V0_4.ordinal() + ",");
    }

    private static List<String> snapshotOf(Memory machine) {
        Encoder counters = new Encoder();
        List<String> parts = new ArrayList<>();
        machine.startCapture(counters)
                .sweep((id, page, words, offset) ->
                        parts.add(id + " " + page + Arrays.toString(Arrays.copyOfRange(words, offset, offset + PAGE))));
        parts.add(Arrays.toString(counters.toArray()));
        return parts;
    }

    @Test
    void aSnapshotWithUnknownTablesIsNotTakenForDamage() {
        Memory later = new Memory();
        later.addedIn(Rulebook.V0_3).newTable(1);

        assertThatExceptionOfType(UnknownFormatException.class)
                .isThrownBy(() -> new MemoryImage(later).restore(new Memory()));
    }

    @Test
    void aCaptureHoldsEachRowAsItWasAtTheStart() {
        array.set(0, 1);
        array.set(3 * PAGE, 2);
        array.set(CHUNK, 3);
        Capture capture = memory.startCapture(new Encoder());

        array.set(3 * PAGE, 20);
        array.add(3 * PAGE, 200);
        assertThat(capture.sweepChunk(this::note)).isTrue();
        array.set(0, 10);
        array.set(CHUNK, 30);
        capture.sweep(this::note);

        assertThat(handedOver).containsExactly("0=1", "3=2", CHUNK / PAGE + "=3");
    }

    @Test
    void aRowThatLiesOnTwoPagesIsPutBackOnBoth() {
        LongArray rows = memory.newArray(PAGE - 1);
        rows.set(0, 0, 1);
        rows.set(1, 1, 2);
        Capture capture = memory.startCapture(new Encoder());

        LongArray.setField(rows.edit(1), 1, 20);
        capture.sweep(this::note);

        assertThat(handedOver).containsExactly("0=1", "1=2");
    }

    @Test
    void pagesThatWereEmptyAtTheStartAreLeftOut() {
        array.set(0, 1);
        Capture capture = memory.startCapture(new Encoder());

        array.set(PAGE, 5);
        array.set(1_000 * PAGE, 6);
        capture.sweep(this::note);

        assertThat(handedOver).containsExactly("0=1");
    }

    @Test
    void aRowSavedForOneCaptureIsSavedAgainForTheNext() {
        array.set(3 * PAGE, 1);
        for (int round = 2; round <= 5; round++) {
            Capture capture = memory.startCapture(new Encoder());
            array.set(3 * PAGE, round);
            if (round == 3) {
                capture.stop();
            }
            capture.sweep(this::note);
        }

        assertThat(handedOver).containsExactly("3=1", "3=3", "3=4");
    }

    /** Every write moves units between two rows, so a copy that caught any of them would differ from the first. */
    @Test
    void anotherThreadSweepsWhileTheMachineWrites() {
        LongArray rows = memory.newArray(3);
        int count = 40_000;
        SplittableRandom random = new SplittableRandom(1);
        IntStream.range(0, count).forEach(row -> rows.set(row, 0, 1));
        for (int round = 0; round < 200; round++) {
            long[] before = IntStream.range(0, 3 * count)
                    .mapToLong(word -> rows.get(word / 3, word % 3))
                    .toArray();
            long[] swept = new long[before.length];
            Capture capture = memory.startCapture(new Encoder());

            var sweep = CompletableFuture.runAsync(() -> capture.sweep(
                    (_, page, words, offset) -> System.arraycopy(words, offset, swept, page * PAGE, PAGE)));
            while (!sweep.isDone()) {
                rows.add(random.nextInt(count), random.nextInt(3), 1);
                rows.add(random.nextInt(count), random.nextInt(3), -1);
            }
            sweep.join();

            assertThat(Arrays.mismatch(swept, before)).isEqualTo(-1);
        }
    }

    private void note(int id, int page, long[] words, int offset) {
        handedOver.add(page + "=" + words[offset]);
    }
}
