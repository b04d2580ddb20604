package kestrel.funds.payouts;

import static kestrel.state.RecordTable.NONE;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Payout;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The payouts that the witness has and this log lacks. Until one is booked, its account is frozen and its reference reserved.
 * Afterwards its row is remembered for good, so that a retry of its batch does not pay it again.
 */
public final class OwedPayouts {
    private static final int CONTENTS = 0;
    private static final int ACCOUNT = 0;

    /** By a serial number, from 1. */
    private final NavigableMap<Long, Payout> unbooked = new TreeMap<>();

    private final Map<Long, Integer> countsByAccount = new HashMap<>();
    /** By reference and row. */
    private final Map<String, NavigableMap<Long, Integer>> countsByRow = new HashMap<>();

    private final RecordTable bookedBatches;
    private final RecordTable bookedRows;
    private final Memory memory;
    private long lastSerial;

    OwedPayouts(Memory memory) {
        this.memory = memory;
        bookedBatches = memory.addedIn(Rulebook.V0_7).newTable(CONTENTS + 1);
        bookedRows = memory.addedIn(Rulebook.V0_7).newTable(ACCOUNT + 1);
    }

    public boolean freezes(long account) {
        return freezesAny() && countsByAccount.containsKey(account);
    }

    public boolean freezesAny() {
        return !unbooked.isEmpty();
    }

    /** Whether a row of the batch is owed, from this one on. */
    public boolean reserves(String reference, long firstRow) {
        NavigableMap<Long, Integer> rows = countsByRow.get(reference);
        return rows != null && rows.ceilingKey(firstRow) != null;
    }

    /** Whether payouts were booked under this reference, from a batch with other contents. */
    public boolean contradicts(Digest reference, Digest contents) {
        int slot = bookedBatches.find(reference.high(), reference.low());
        return slot != NONE && bookedBatches.get(slot, CONTENTS) != contents.high();
    }

    boolean hasBooked(Digest reference) {
        return bookedBatches.find(reference.high(), reference.low()) != NONE;
    }

    /** Of all payouts, whether they have been booked or not. */
    Stream<Digest> references() {
        return Stream.concat(
                IntStream.range(1, bookedBatches.slotLimit())
                        .filter(bookedBatches::inUse)
                        .mapToObj(slot -> new Digest(bookedBatches.keyA(slot), bookedBatches.keyB(slot))),
                unbooked.values().stream()
                        .map(payout -> Digest.of(payout.source().reference())));
    }

    public boolean isBooked(Digest reference, long row, long account) {
        int slot = bookedRows.find(reference.high(), reference.low() + row);
        return slot != NONE && bookedRows.get(slot, ACCOUNT) == account;
    }

    /** Null after the last. */
    Map.@Nullable Entry<Long, Payout> firstFrom(long serial) {
        return unbooked.ceilingEntry(serial);
    }

    public void add(Payout payout) {
        memory.onUndo(() -> remove(lastSerial--));
        put(++lastSerial, payout);
    }

    public Payout book(long serial) {
        Payout payout = end(serial);
        Digest reference = Digest.of(payout.source().reference());
        bookedBatches.set(
                bookedBatches.findOrInsert(reference.high(), reference.low()),
                CONTENTS,
                payout.source().contents().high());
        bookedRows.set(
                bookedRows.findOrInsert(reference.high(), reference.low() + payout.row()), ACCOUNT, payout.account());
        return payout;
    }

    public void keepOnly(LongPredicate accounts) {
        unbooked.entrySet().stream()
                .filter(entry -> !accounts.test(entry.getValue().account()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
    }

    boolean wasNeverUsed() {
        return lastSerial == 0;
    }

    void save(Encoder out) {
        Payout.writeAll(unbooked.values(), out.varint(lastSerial));
        unbooked.keySet().forEach(out::varint);
    }

    void load(Decoder in) {
        lastSerial = in.varint();
        Payout.readAll(in).forEach(payout -> put(in.varint(), payout));
    }

    private Payout end(long serial) {
        Payout payout = remove(serial);
        memory.onUndo(() -> put(serial, payout));
        return payout;
    }

    private void put(long serial, Payout payout) {
        unbooked.put(serial, payout);
        count(payout, 1);
    }

    private Payout remove(long serial) {
        Payout payout = Objects.requireNonNull(unbooked.remove(serial));
        count(payout, -1);
        return payout;
    }

    private void count(Payout payout, int change) {
        countsByAccount.merge(payout.account(), change, OwedPayouts::sumOrNone);
        NavigableMap<Long, Integer> rows =
                countsByRow.computeIfAbsent(payout.source().reference(), _ -> new TreeMap<>());
        rows.merge(payout.row(), change, OwedPayouts::sumOrNone);
        if (rows.isEmpty()) {
            countsByRow.remove(payout.source().reference());
        }
    }

    private static @Nullable Integer sumOrNone(int count, int change) {
        return count + change == 0 ? null : count + change;
    }
}
