package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a FIX session's ladders do when its connection, or the ladder's owner, changes. */
class FixQuotesTest extends FixStory {
    @Test
    void aFillWhileAwayIsReportedThroughTheOtherGatewayAndToADropCopy() throws IOException {
        FixPeer copy = peer(annKey, "ANN", "KESTREL-COPY").logOn(1, "");
        assertThat(answers(ann.send(quote(1, "10")), 2)).containsOnly("b 0", "AI 0 applied");
        ann.close();
        bobSells("s", "1", "10");

        String execId =
                ann.logOn(1, "").expect("150=F|39=1|11=1|37=1.B.1000|151=1").get(17);
        ann.expectNothing();
        copy.expect("35=AI|297=0");
        copy.expect("150=F|17=" + execId);
    }

    @Test
    void aResentQuoteWhoseFirstNeverCameOnlyPulls() throws IOException {
        answers(ann.send(quote(1, "10")), 2);

        assertThat(answers(ann.resend(ann.nextOut++, Duration.ZERO, quote(2, "11")), 2))
                .containsOnly("b 0", "AI 6 stale");
        assertThat(annsOrders()).isEmpty();
        assertThat(answers(ann.send(quote(2, "11")), 2)).containsOnly("b 0", "AI 5 too_late");
    }

    @Test
    void onlyTheSessionThatQuotedLastGetsTheFills() throws IOException {
        FixPeer second = peer(annKey, "ANN2", "KESTREL").logOn(1, "");
        answers(ann.send(quote(1, "10")), 2);
        answers(second.send(quote(2, "10")), 2);
        bobSells("s", "1", "10");

        second.expect("150=F|37=1.B.1000");
        ann.expect("35=AI|297=6|58=replaced*");
        ann.expectNothing();
    }

    @Test
    void aQuoteStartsTheTimerThatPullsItOnDisconnect() throws Exception {
        FixPeer guarded = peer(annKey, "ANN2", "KESTREL").logOn(0, "|9001=2000");
        answers(guarded.send(quote(1, "10")), 2);
        guarded.close();

        TestVenue.await(() -> annsOrders().isEmpty());
        guarded.logOn(1, "").expect("35=AI|117=0|297=6|58=disconnect*");
    }

    @Test
    void badTermsPullAndWhatBreaksTheStandardChangesNothing() throws IOException {
        answers(ann.send(quote(1, "10")), 2);
        ann.send(quote(2, "10").replace("117=2", "117=two")).expect("35=b|297=5|58=bad_id");
        ann.send(quote(3, "10").replace("|134=2", "")).expect("35=3|371=134");
        ann.send(quote(4, "10").replace("|295=", "|893=N|295=")).expect("35=3|371=893");
        assertThat(answers(ann.send(quote(5, "10").replace(pair.name(), "NO-PAIR")), 2))
                .containsOnly("b 5 unknown_pair", "AI 5 unknown_pair");
        assertThat(annsOrders()).hasSize(1);

        assertThat(answers(ann.send(quote(6, "10") + "|9004=1|9005=0"), 2)).containsOnly("b 0", "AI 6 bad_time");
        assertThat(annsOrders()).isEmpty();
    }

    private String quote(long id, String bid) {
        return "35=i|117=" + id + "|296=1|302=1|304=1|295=1|299=1|55=" + pair.name() + "|132=" + bid + "|134=2";
    }

    /** The acknowledgement comes from funds and the status from a shard, in either order. */
    private static List<String> answers(FixPeer peer, int count) throws IOException {
        List<String> answers = new ArrayList<>();
        while (answers.size() < count) {
            Map<Integer, String> message = peer.next();
            answers.add((message.get(35) + " " + message.get(297) + " "
                            + message.getOrDefault(58, "").split(" ", 2)[0])
                    .strip());
        }
        return answers;
    }
}
