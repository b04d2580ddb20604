package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.RetireBatch;
import kestrel.state.RetiredBatches;
import org.jspecify.annotations.Nullable;

/**
 * Searches the ledger for a retired batch of transfers, on the process's thread. It keeps to one settlement twin until that
 * fails it.
 */
public final class BatchFinder implements RetiredBatches {
    private static final long NOTE_GAP_NANOS = 60_000_000_000L;

    private final Mesh mesh;
    private final Leaders leaders;
    private int failures;
    private long noteAt;

    public BatchFinder(Mesh mesh, Leaders leaders) {
        this.mesh = mesh;
        this.leaders = leaders;
    }

    @Override
    public void find(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable List<RetireBatch>> answer) {
        Venue venue = leaders.venue();
        if (venue == null) {
            answer.accept(null);
            return;
        }
        List<String> twins = venue.placement().settlement();
        new Inquiry(twins.get(Math.floorMod(failures, twins.size())), throughStamp, answer)
                .ask(Search.of(Search.Topic.RETIRED_BATCH, id.high(), id.low()));
    }

    private final class Inquiry {
        private final String twin;
        private final long throughStamp;
        private final Consumer<@Nullable List<RetireBatch>> answer;
        private final List<RetireBatch> found = new ArrayList<>();
        private final int failuresBefore = failures;

        Inquiry(String twin, long throughStamp, Consumer<@Nullable List<RetireBatch>> answer) {
            this.twin = twin;
            this.throughStamp = throughStamp;
            this.answer = answer;
        }

        void ask(Search search) {
            mesh.link(twin)
                    .call(
                            MessageType.SEARCH,
                            Historian.question(ServiceNames.SETTLEMENT, throughStamp, search),
                            said -> take(search, said));
        }

        private void take(Search search, @Nullable Decoder said) {
            Historian.Answer kind = said == null ? Historian.Answer.LATER : said.code(Historian.Answer.values());
            if (said == null || kind != Historian.Answer.FOUND) {
                if (said != null
                        && kind == Historian.Answer.FAILED
                        && mesh.platform().nanos() >= noteAt) {
                    noteAt = mesh.platform().nanos() + NOTE_GAP_NANOS;
                    mesh.platform()
                            .note("a transfer waits, since " + twin + " cannot search the ledger for its id: "
                                    + said.text());
                }
                failures = Math.max(failures, failuresBefore + 1);
                answer.accept(null);
                return;
            }
            Page page = Page.read(said);
            page.forEachRecord(
                    (_, _, record) -> found.add((RetireBatch) record.operated().operation()));
            if (page.next() == Page.END) {
                answer.accept(found);
            } else {
                ask(search.from(page.next()));
            }
        }
    }
}
