package kestrel.bench.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {
    @Test
    void eachAnswerFindsItsOwnRequestAndTheRestKeepTheirOrder() {
        List<Long> tags = new ArrayList<>();
        OpenRequests requests = new OpenRequests(report -> tags.add(report.own ? report.tag : -1), _ -> {});
        List<Long> model = new ArrayList<>();
        Random random = new Random(1);
        for (long number = 1; number <= 5000; number++) {
            requests.add(new Request().cancel(accountOf(number), idOf(number), 0, 1), number);
            model.add(number);
            while (!model.isEmpty() && random.nextInt(5) < 2) {
                long ended = model.remove(random.nextInt(model.size()));
                Report report = new Report();
                report.start(random.nextBoolean() ? Event.DONE : Event.REJECTED, accountOf(ended), idOf(ended), 0);
                report.pairSeq = report.event == Event.DONE ? number : 0;
                requests.tell(report);

                assertThat(tags.getLast()).isEqualTo(ended);
                assertThat(requests.find(report)).isNull();
            }
        }

        assertThat(requests.unanswered().map(open -> open.tag).toList()).isEqualTo(model);
    }

    private static long accountOf(long number) {
        return 1 + number % 2;
    }

    /** Two accounts use each id, and many ids share a bucket. */
    private static long idOf(long number) {
        return 64 + number / 2 * 64;
    }
}
