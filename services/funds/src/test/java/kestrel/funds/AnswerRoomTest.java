package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Attached.Status;
import org.junit.jupiter.api.Test;

/** Sessions that send more than funds can remember before any of them can say that it has its answers. */
class AnswerRoomTest extends Story {
    private static final int ANSWERS = 8192;
    private static final int WINDOW = 3000;

    private long lastId;

    AnswerRoomTest() {
        super(new Limits(100, 100, 100, 12, ANSWERS, 100, 1 << 20, 100, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void aBacklogEndsNoSessionAndLosesNoAnswerThatItsClientMayLack() {
        answers(buy(++lastId, BTC_USD, 1, 1));
        List<FakeClient> senders = LongStream.rangeClosed(1, 8)
                .mapToObj(session -> FakeClient.attached(venue, 0, OPERATOR, session))
                .toList();
        for (int i = 0; i < WINDOW; i++) {
            senders.forEach(this::sendOne);
        }
        for (int round = 0; round < 10; round++) {
            venue.run();
            assertThat(group.machine().state().sessions.surplusAnswers()).isLessThanOrEqualTo(ANSWERS);
            for (FakeClient sender : senders) {
                assertRemembered(sender, sender.answeredUpTo + 1);
                if (wasSentBack(sender)) {
                    sender.answeredUpTo = sender.unanswered.firstKey() - 1;
                    sender.reattach();
                }
            }
            if (senders.stream().allMatch(sender -> sender.unanswered.isEmpty())) {
                break;
            }
        }

        for (FakeClient sender : senders) {
            assertThat(sender.sent.keySet().stream().map(sender::answer)).containsOnly("locked 0");
        }
        assertThat(answers(buy(++lastId, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void answersThatNobodyHasAskedForInHalfAMinuteMakeRoomFirst() {
        FakeClient silent = FakeClient.attached(venue, 0, OPERATOR, 1);
        for (int i = 0; i < WINDOW * 2; i++) {
            sendOne(silent);
        }
        passMillis(31_000);
        client.replies.clear();
        for (int i = 0; i < WINDOW; i++) {
            sendOne(client);
        }
        venue.run();

        assertThat(client.unanswered).isEmpty();
        assertThat(wasSentBack(client)).isFalse();
        silent.reattach();
        long number = sendOne(silent);
        venue.run();
        assertThat(silent.answer(number)).isEqualTo("locked 0");
    }

    @Test
    void aSessionWithoutAClientIsEvictedBeforeAQuietOneThatHasOne() {
        FakeClient gone = FakeClient.attached(venue, 0, OPERATOR, 1);
        group.leadership.onOriginClosed(gone.origin);
        LongStream.rangeClosed(2, 12).forEach(session -> FakeClient.attached(venue, 0, OPERATOR, session));

        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("locked 1");
        assertThat(SessionTest.status(gone.ask(new Call.Attach(1, 2, true)))).isEqualTo(Status.UNKNOWN_SESSION);
    }

    private long sendOne(FakeClient sender) {
        return sender.send(cancel(++lastId, BTC_USD, Long.MAX_VALUE));
    }

    private void assertRemembered(FakeClient sender, long number) {
        Sessions sessions = group.machine().state().sessions;
        assertThat(sessions.isForgotten(Sessions.slotOf(sender.shortSession), number))
                .isFalse();
    }

    private static boolean wasSentBack(FakeClient sender) {
        return sender.replies.stream()
                .anyMatch(reply -> reply instanceof Reply.Attached attached
                        && attached.status() == Status.NOT_ATTACHED
                        && attached.epoch() == sender.epoch);
    }
}
