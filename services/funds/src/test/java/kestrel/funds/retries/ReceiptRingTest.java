package kestrel.funds.retries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import kestrel.funds.balances.Balances;
import kestrel.protocol.Action;
import kestrel.protocol.Label;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Fate;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import kestrel.state.Rules;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Against a plain map, through growth, shrinking, snapshots and undoing. */
class ReceiptRingTest {
    private static final int WINDOW = 3;
    private static final long PENDING = Long.MAX_VALUE;

    private record Key(long account, long id) {}

    /** A finished one's date is that of the second in which it finished. */
    private record Kept(List<Long> numbers, long date) {}

    private final ForgottenIds forgotten = newForgottenIds();
    private Memory memory = new Memory();
    private ReceiptRing ring = new ReceiptRing(memory);
    private long lastId;

    @Property(tries = 5, shrinking = ShrinkingMode.OFF)
    void findsExactlyWhatIsPendingOrWithinItsWindow(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        memory = new Memory();
        ring = new ReceiptRing(memory);
        ring.buildIndex(seed);
        Map<Key, Kept> kept = new HashMap<>();
        for (long date = 1; date <= 30; date++) {
            List<Key> gone = new ArrayList<>();
            if (random.nextInt(4) == 0) {
                Map<Key, Kept> undone = new HashMap<>(kept);
                memory.undoLog().start(date);
                passSecond(random, date, undone);
                memory.undoLog().endEntry(date + 1);
                memory.undoLog().undoAfter(date);
                memory.undoLog().stop();
                undone.keySet().stream().filter(key -> !kept.containsKey(key)).forEach(gone::add);
            }
            gone.addAll(passSecond(random, date, kept));
            if (random.nextInt(8) == 0) {
                reload(random.nextLong());
            }
            assertThat(gone).allMatch(key -> ring.lookUp(key.account, key.id) == null);
            assertThat(kept.entrySet())
                    .allMatch(each -> numbersOf(each.getKey()).equals(each.getValue().numbers));
        }
        ring.date(100);
        while (ring.startsBefore(101)) {
            ring.dropOldestPage(forgotten, _ -> false);
        }
        assertThat(ring.bytes()).isZero();
    }

    @Example
    void everyOutcomeAndReasonFitsItsBits() {
        assertThat(Math.max(Outcome.values().length, Reason.values().length)).isLessThanOrEqualTo(ReceiptRow.ENDINGS);
    }

    /** Returns what has lapsed. */
    private List<Key> passSecond(SplittableRandom random, long date, Map<Key, Kept> kept) {
        for (int left = random.nextInt(date % 20 < 10 ? 12_000 : 50); left > 0; left--) {
            Receipt receipt = draw(random);
            ring.add(receipt);
            kept.put(
                    new Key(receipt.account, receipt.clientOrderId),
                    new Kept(numbersOf(receipt), Receipt.isPending(receipt.kind) ? PENDING : date));
        }
        kept.replaceAll((key, was) -> was.date == PENDING && random.nextInt(4) == 0 ? finish(key, was, date) : was);
        ring.date(date);
        while (ring.startsBefore(date - WINDOW)) {
            ring.dropOldestPage(forgotten, _ -> true);
        }
        List<Key> lapsed = kept.entrySet().stream()
                .filter(each -> each.getValue().date < date - WINDOW)
                .map(Map.Entry::getKey)
                .toList();
        lapsed.forEach(kept::remove);
        return lapsed;
    }

    private Kept finish(Key key, Kept pending, long date) {
        ring.finish(ring.distanceOf(ring.findPending(key.account, key.id)), Outcome.TOO_LATE);
        List<Long> numbers = new ArrayList<>(pending.numbers);
        numbers.set(0, Receipt.finished(numbers.getFirst(), Outcome.TOO_LATE));
        return new Kept(numbers, date);
    }

    private void reload(long salt) {
        MemoryImage image = new MemoryImage(memory);
        memory = new Memory();
        ring = new ReceiptRing(memory);
        image.restore(memory);
        ring.buildIndex(salt);
    }

    private List<Long> numbersOf(Key key) {
        Receipt found = ring.lookUp(key.account, key.id);
        return found == null ? List.of() : numbersOf(found);
    }

    private static List<Long> numbersOf(Receipt receipt) {
        List<Long> numbers = new ArrayList<>(List.of(receipt.kind, (long) receipt.fingerprint, (long) receipt.origin));
        numbers.addAll(List.of(receipt.price, receipt.total, receipt.detail, receipt.filledValue));
        Arrays.stream(receipt.label, 0, receipt.labelWords).forEach(numbers::add);
        return numbers;
    }

    private Receipt draw(SplittableRandom random) {
        int action = random.nextInt(Action.values().length);
        Fate.State state = List.of(Fate.State.REJECTED, Fate.State.DONE, Fate.State.PENDING)
                .get(random.nextInt(action == Action.NEW.ordinal() ? 2 : 3));
        int ending = state == Fate.State.PENDING ? 0 : random.nextInt(ReceiptRow.ENDINGS);
        long kind = Receipt.kind((int) anySize(random), action, random.nextInt(2), state.ordinal(), ending);
        Receipt receipt = new Receipt();
        receipt.set(anySize(random), anySize(random) << 24 | ++lastId, random.nextInt(), kind, random.nextInt());
        receipt.setTerms(anySize(random), anySize(random), anySize(random), anySize(random));
        for (int left = random.nextInt(Label.MAX_WORDS + 1); left > 0; left--) {
            receipt.addToLabel(random.nextLong() | 1);
        }
        return receipt;
    }

    private static long anySize(SplittableRandom random) {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private static ForgottenIds newForgottenIds() {
        Memory memory = new Memory();
        return new ForgottenIds(memory, new Balances(memory), new Rules(memory));
    }
}
