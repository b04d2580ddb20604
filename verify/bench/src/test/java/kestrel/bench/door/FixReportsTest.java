package kestrel.bench.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class FixReportsTest {
    private static final long ACCOUNT = 7;
    private static final long CANCEL = 50;

    private final List<Report> told = new ArrayList<>();
    private final LateRejects lateRejects = new LateRejects(told::add);

    @Test
    void aBusinessRejectDeniesTheRequestThatItAnswers() {
        new FixReports(new Markets(new Listing(1, 1, List.of(), List.of())), told::add)
                .readDenialOf(cancel(), _ -> "shard_recovering retry=Y");

        assertThat(told).singleElement().satisfies(denial -> {
            assertThat(denial.event).isEqualTo(Event.REFUSED);
            assertThat(denial.reason).isEqualTo(Reason.SHARD_RECOVERING);
            assertThat(denial.clientOrderId).isEqualTo(CANCEL);
        });
    }

    @Test
    void theTooLateOfAResentCancelGoesBackToItsPlace() {
        lateRejects.await(cancel());
        done(1, 1, Outcome.FILLED);
        done(3, 3, Outcome.FILLED);
        done(CANCEL, 2, Outcome.TOO_LATE);

        assertThat(told).map(report -> report.pairSeq).containsExactly(1L, 2L, 3L);
    }

    @Test
    void anyOtherEventThatIsOutOfTurnStaysSo() {
        lateRejects.await(cancel());
        done(4, 4, Outcome.FILLED);
        done(3, 3, Outcome.FILLED);
        done(CANCEL + 1, 2, Outcome.TOO_LATE);
        done(CANCEL, 1, Outcome.APPLIED);

        assertThat(told).map(report -> report.pairSeq).containsExactly(4L, 3L, 2L, 1L);
    }

    private void done(long id, long pairSeq, Outcome outcome) {
        Report done = new Report();
        done.start(Event.DONE, ACCOUNT, id, 0);
        done.pairSeq = pairSeq;
        done.outcome = outcome;
        lateRejects.tell(done);
    }

    private static Request cancel() {
        Request cancel = new Request();
        cancel.account = ACCOUNT;
        cancel.clientOrderId = CANCEL;
        return cancel;
    }
}
