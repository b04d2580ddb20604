package kestrel.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerVisitor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A read of the ledger has all that was told before it began. */
@Tag("slow")
@Timeout(300)
class CurrentReadsTest {
    private static final Search ALL = Search.feedOf(Accounts.range(0, Long.MAX_VALUE));
    private static final int OPENING =
            TestVenue.ACCOUNTS * TestVenue.LISTING.assets().size();

    private final List<Long> credited = new ArrayList<>();
    private final LedgerVisitor transfers = (_, kind, record) -> {
        if (kind == LedgerRecord.TRANSFER) {
            credited.add(record.transfer.account);
        }
    };

    @Test
    void thoughThePartitionsCannotReachEachOther(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT)) {
            ClusterSpec spec = venue.folder.spec();
            spec.members(0).forEach(member -> venue.cut(member, spec.members(1)));
            spec.members(1).forEach(member -> venue.cut(member, spec.members(0)));

            venue.deposit("searched", 1);
            try (History history = new History(spec)) {
                history.now().readLedger(ALL, page -> page.forEachRecord(transfers));
            }
            assertThat(credited).hasSize(OPENING + 1).endsWith(1L);

            credited.clear();
            venue.deposit("listed", 2);
            try (Ledger ledger = new Ledger(spec)) {
                ledger.forEachRecord(transfers);
            }
            assertThat(credited).hasSize(OPENING + 2).endsWith(2L);
        }
    }

    @Test
    void anAuditWaitsForAProcessThatItHasOnlyJustHeardOf(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            TestVenue.await(() -> cluster.survey().laggard(1).isEmpty());

            Cut cut = Cut.settled(new Doctored(cluster).unreached("funds-5", 2));

            assertThat(cut.survey().missingCopies()).isEmpty();
        }
    }

    @Test
    void anAuditWaitsForAMemberThatHasNoLeaderJustAsItIsAsked(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            List<String> others = List.of("funds-0", "funds-2");
            Doctored evidence = new Doctored(cluster).firstCheck("funds-1", check -> {
                others.forEach(venue::stop);
                TestVenue.await(() -> liveMembers(cluster) == 0);
                Damage answer = check.get();
                assertThat(answer.archive()).isEqualTo(Damage.NOT_READY);
                others.forEach(venue::start);
                TestVenue.await(() -> liveMembers(cluster) == 3);
                return answer;
            });

            assertThat(Audit.run(evidence, Replay.Reach.NEWEST)).matches(AuditReport::passed);
        }
    }

    private static long liveMembers(RemoteCluster cluster) {
        return cluster.survey().copies("funds-0").stream()
                .filter(copy -> copy.status().live())
                .count();
    }

    @Test
    void theFeedGoesOnFromTheTwinThatIsFurther(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT);
                History history = new History(venue.folder.spec())) {
            String stalled = venue.placement().settlement().getFirst();
            venue.cut(
                    stalled,
                    venue.placement().twins().stream().flatMap(List::stream).toList());
            try (RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
                TestVenue.await(() -> cluster.survey().copies("settlement").size() == 2);
            }
            venue.deposit("late", 3);
            history.now().readLedger(ALL, _ -> {});

            Page page = history.settledPage(ALL);

            page.forEachRecord(transfers);
            assertThat(credited).hasSize(OPENING + 1).endsWith(3L);
        }
    }
}
