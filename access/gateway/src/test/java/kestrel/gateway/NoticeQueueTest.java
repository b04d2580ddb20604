package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

class NoticeQueueTest {
    @Test
    void aPairThatItsFeesHoldBackIsNotAnnouncedAsOpen() {
        Pair shares = new Pair(0, "ACME-USD", 1, 0, 1, 1, 5, 5, 1000, 0);
        Listing listing = new Listing(1, 1, List.of(new Asset(0, "USD", 2), new Asset(1, "ACME", 0)), List.of(shares));
        NoticeQueue queue = new NoticeQueue();
        queue.add(stateOf(shares), 1);

        assertThat(queue.poll(new Venue(1, listing, List.of(), new Placement(List.of())), new ReportCursor(1)))
                .isEqualTo(stateOf(shares.withState(PairState.CANCEL_ONLY)));
    }

    private static GatewayMessage.Notices stateOf(Pair pair) {
        return new GatewayMessage.Notices(1, 2, 3, List.of(new Notice.PairChanged(4, Notice.Change.STATE, pair)));
    }
}
