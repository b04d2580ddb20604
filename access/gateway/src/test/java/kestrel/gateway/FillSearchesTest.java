package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.history.Page;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

class FillSearchesTest {
    private static final Page EMPTY = new Page(List.of(), Map.of(), Page.END, 0, Set.of());

    private final FakeBackend backend = new FakeBackend(new FakeVenue());
    private final FillSearches searches = new FillSearches(backend);
    private final List<Reply> replies = new ArrayList<>();

    FillSearchesTest() {
        backend.holdsSearches = true;
        for (int id = 1; id <= 250; id++) {
            ask("busy", id);
        }
    }

    @Test
    void callsThatFundsHasChargedForWaitTheirTurnAndHoldUpNoOtherKey() {
        ask("light", 999);

        answerAll();

        assertThat(replies).hasSize(251).hasOnlyElementsOfType(AccountReply.Fills.class);
        assertThat(replies.subList(0, 3)).contains(new AccountReply.Fills(999, List.of(), null));
    }

    @Test
    void thoseThatWaitFailWithThoseThatRunIfTheLedgerIsSilent() {
        searches.step(6_000_000_000L);

        assertThat(replies)
                .hasSize(250)
                .allMatch(reply -> reply instanceof Reply.Failed failed && failed.reason() == Reason.RESULTS_PENDING);
        assertThat(backend.heldSearches).hasSize(2);
    }

    @Test
    void oneStalledTwinFailsNone() {
        backend.stalledLedgerTwin = 0;

        answerAll();

        assertThat(replies).hasSize(250).hasOnlyElementsOfType(AccountReply.Fills.class);
    }

    @Test
    void twoThatASilentTwinHasFailedTogetherLeaveItForTheOther() {
        searches.step(6_000_000_000L);
        backend.heldSearches.clear();
        backend.stalledLedgerTwin = 0;

        ask("busy", 999);
        backend.heldSearches.removeFirst().accept(EMPTY);

        assertThat(replies.getLast()).isInstanceOf(AccountReply.Fills.class);
    }

    @Test
    void aPageThatEndedEarlySaysWhereToGoOn() {
        backend.heldSearches.removeFirst().accept(new Page(List.of(), Map.of(), 77, 77, Set.of()));

        assertThat(replies).containsExactly(new AccountReply.Fills(1, List.of(), new FillsMark(77, 0)));
    }

    private void answerAll() {
        while (!backend.heldSearches.isEmpty()) {
            backend.heldSearches.removeFirst().accept(EMPTY);
        }
    }

    private void ask(String keyId, long id) {
        searches.start(
                keyId,
                new AccountReply.FillsAllowed(new AccountCall.ReadFills(id, id, 1000, FillsMark.NEWEST), 1),
                replies::add);
    }
}
