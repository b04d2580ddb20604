package kestrel.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import kestrel.platform.OffloadThread;
import kestrel.protocol.operate.RetireBatch;
import kestrel.state.RetiredBatches;
import org.jspecify.annotations.Nullable;

/**
 * Passes the funds machine's lookups of old transfer batches to the process's thread, and the answers back. The machine
 * may run on an offload thread, but only the process's thread may use the links that reach the ledger.
 */
final class BatchLookups implements RetiredBatches {
    private record Errand(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer) {}

    private final RetiredBatches finder;
    private final Queue<Errand> asked = new ConcurrentLinkedQueue<>();

    /** The finder is asked, and answers, on the process's thread. */
    BatchLookups(RetiredBatches finder) {
        this.finder = finder;
    }

    @Override
    public void find(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer) {
        asked.add(new Errand(id, throughStamp, answer));
    }

    /** For every turn. Each answer becomes a task of the offload thread that runs the machine. */
    void step(OffloadThread offloadThread) {
        while (!asked.isEmpty()) {
            Errand errand = asked.remove();
            finder.find(
                    errand.id,
                    errand.throughStamp,
                    found -> offloadThread.run(OffloadThread.Task.TRIVIAL, () -> errand.answer.accept(found)));
        }
    }
}
