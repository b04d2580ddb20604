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
import kestrel.protocol.ledger.LedgerReader;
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
    public void find(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer) {
        Venue venue = leaders.venue();
        if (venue == null) {
            answer.accept(null);
            return;
        }
        List<String> twins = venue.placement().settlement();
        new Inquiry(twins.get(Math.floorMod(failures, twins.size())), throughStamp, answer)
                .ask(Search.retirementsOf(id), Retirements.NONE);
    }

    /** What is known once one more page of the search has been read. */
    static Retirements extend(Retirements earlier, Page page) {
        List<RetireBatch> found = new ArrayList<>(earlier.found());
        boolean followGap = earlier.followGap();
        for (Page.Found entry : page.entries()) {
            if (entry.isGap()) {
                // The gap may hold later retirements than these.
                found.clear();
                followGap = true;
            } else {
                new LedgerReader()
                        .wrap(entry.read())
                        .visit(
                                entry.stamp(),
                                (_, _, record) -> found.add(
                                        (RetireBatch) record.operated().operation()));
            }
        }
        return new Retirements(found, followGap);
    }

    private final class Inquiry {
        private final String twin;
        private final long throughStamp;
        private final Consumer<@Nullable Retirements> answer;
        private final int failuresBefore = failures;

        Inquiry(String twin, long throughStamp, Consumer<@Nullable Retirements> answer) {
            this.twin = twin;
            this.throughStamp = throughStamp;
            this.answer = answer;
        }

        void ask(Search search, Retirements earlier) {
            mesh.link(twin)
                    .call(
                            MessageType.SEARCH,
                            Historian.question(ServiceNames.SETTLEMENT, throughStamp, search),
                            said -> take(search, earlier, said));
        }

        private void take(Search search, Retirements earlier, @Nullable Decoder said) {
            Historian.Answer kind = said == null ? Historian.Answer.LATER : said.code(Historian.Answer.values());
            if (said == null || kind != Historian.Answer.FOUND) {
                if (said != null && kind == Historian.Answer.FAILED) {
                    noteFailure(said.text());
                }
                leaveTwin();
                answer.accept(null);
                return;
            }
            Page page = Page.read(said);
            Retirements known = extend(earlier, page);
            if (page.next() != Page.END) {
                ask(search.from(page.next()), known);
                return;
            }
            if (known.followGap()) {
                if (known.found().isEmpty()) {
                    noteFailure("the ledger has a gap, which may hold that id");
                }
                leaveTwin();
            }
            answer.accept(known);
        }

        private void leaveTwin() {
            failures = Math.max(failures, failuresBefore + 1);
        }

        private void noteFailure(String cause) {
            if (mesh.platform().nanos() >= noteAt) {
                noteAt = mesh.platform().nanos() + NOTE_GAP_NANOS;
                mesh.platform()
                        .note("a transfer waits, since " + twin + " cannot search the ledger for its id: " + cause);
            }
        }
    }
}
