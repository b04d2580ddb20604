package kestrel.funds.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import kestrel.funds.retries.Receipt;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fate;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import kestrel.state.UndoLog;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Against a plain queue, through growth, shrinking, snapshots and undos. */
class ReceiptFileTest {
    private record Kept(long account, long id, int fingerprint, Fate fate) {}

    @Property(tries = 5, shrinking = ShrinkingMode.OFF)
    void findsExactlyWhatHasNotBeenDropped(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Memory memory = new Memory();
        ReceiptFile file = new ReceiptFile(memory);
        file.buildIndex(seed);
        ArrayDeque<Kept> kept = new ArrayDeque<>();
        long id = 0;
        for (long date = 0; date < 40; date++) {
            for (Receipt undone : changeAndUndo(memory, file, random, date)) {
                assertThat(file.find(undone.account, undone.clientOrderId)).isNull();
            }
            for (int left = random.nextInt(date % 20 < 10 ? 20_000 : 50); left > 0; left--) {
                Receipt receipt = draw(random, ++id);
                file.add(receipt, date);
                kept.add(new Kept(receipt.account, receipt.clientOrderId, receipt.fingerprint, receipt.fate()));
            }
            file.finishAdding();
            List<Kept> dropped = new ArrayList<>();
            while (file.startsBefore(date - 3)) {
                file.dropOldestPage(receipt -> {
                    dropped.add(kept.remove());
                    assertThat(receipt.clientOrderId).isEqualTo(dropped.getLast().id);
                });
            }
            if (random.nextInt(8) == 0) {
                MemoryImage image = new MemoryImage(memory);
                memory = new Memory();
                file = new ReceiptFile(memory);
                image.restore(memory);
                file.buildIndex(random.nextLong());
            }
            for (Kept gone : dropped) {
                assertThat(file.find(gone.account, gone.id)).isNull();
            }
            for (Kept wanted : kept) {
                Receipt found = Objects.requireNonNull(file.find(wanted.account, wanted.id));
                assertThat(new Kept(found.account, found.clientOrderId, found.fingerprint, found.fate()))
                        .isEqualTo(wanted);
            }
        }
        while (file.startsBefore(Long.MAX_VALUE)) {
            file.dropOldestPage(_ -> kept.remove());
        }
        assertThat(kept).isEmpty();
        assertThat(file.bytes()).isZero();
    }

    /** Drops pages, which may be all, and adds receipts in their places. Returns those. */
    private static List<Receipt> changeAndUndo(Memory memory, ReceiptFile file, SplittableRandom random, long date) {
        UndoLog undoLog = memory.undoLog();
        undoLog.start(1);
        List<Receipt> added = new ArrayList<>();
        for (int step = random.nextInt(3); step > 0; step--) {
            for (int pages = random.nextInt(400); pages > 0 && file.startsBefore(Long.MAX_VALUE); pages--) {
                file.dropOldestPage(_ -> {});
            }
            for (int left = random.nextInt(5000); left > 0; left--) {
                added.add(draw(random, (1 << 23) + added.size()));
                file.add(added.getLast(), date);
            }
            file.finishAdding();
        }
        undoLog.endEntry(2);
        undoLog.undoAfter(1);
        undoLog.stop();
        return added;
    }

    private static Receipt draw(SplittableRandom random, long serial) {
        Request request = new Request();
        request.action = Action.values()[random.nextInt(Action.values().length)];
        request.side = Side.values()[random.nextInt(2)];
        request.pair = (int) anySize(random);
        Receipt receipt = new Receipt();
        receipt.account = anySize(random);
        receipt.clientOrderId = anySize(random) << 24 | serial;
        receipt.fingerprint = random.nextInt();
        receipt.kind = Receipt.kind(request, Fate.State.REJECTED, random.nextInt(Reason.values().length));
        receipt.price = anySize(random);
        receipt.total = anySize(random);
        receipt.detail = anySize(random);
        receipt.filledValue = anySize(random);
        return receipt;
    }

    private static long anySize(SplittableRandom random) {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
