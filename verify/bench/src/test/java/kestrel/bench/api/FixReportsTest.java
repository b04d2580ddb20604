package kestrel.bench.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class FixReportsTest {
    private static final long ACCOUNT = 7;
    private static final long CANCEL = 50;

    private final List<Report> told = new ArrayList<>();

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

    private static Request cancel() {
        Request cancel = new Request();
        cancel.account = ACCOUNT;
        cancel.clientOrderId = CANCEL;
        return cancel;
    }
}
