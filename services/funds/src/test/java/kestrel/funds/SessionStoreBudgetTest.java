package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.Key;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;
import org.junit.jupiter.api.Test;

class SessionStoreBudgetTest extends Story {
    private static final long BUDGET_BYTES = 12 << 20;
    private static final int PIECE_BYTES = 16 << 10;
    private static final long WRITER = 11;

    SessionStoreBudgetTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aKeyIsToldToKeepLessLongBeforeItIsStoppedAndOthersGoOn() {
        setBudget(BUDGET_BYTES);
        assertThat(open(client).windowBytes()).isEqualTo(BUDGET_BYTES / 12 / 4 / 4);

        assertThat(fill(client, 0)).isEqualTo(BUDGET_BYTES / 6);
        assertThat(open(client).windowBytes()).isEqualTo(8 << 10);

        FakeClient other = new FakeClient(venue, 0, new Key("other", "", Key.Access.READ, 1, 1), 1);
        open(other);
        assertThat(fill(other, 0)).isEqualTo(BUDGET_BYTES / 12 / 4);
    }

    @Test
    void aSessionStoreThatALargerBudgetLetGrowCanStillBeWritten() {
        setBudget(2 * BUDGET_BYTES);
        open(client);
        long end = fill(client, 0);
        setBudget(BUDGET_BYTES);

        assertThat(fill(client, end) - end).isEqualTo(BUDGET_BYTES / 12 / 4);
    }

    private void setBudget(long bytes) {
        group.diskBudgetBytes = bytes;
        failOver();
    }

    private SessionStoreReply.Opened open(FakeClient from) {
        long pass = Objects.requireNonNull(group.machine().venue()).digestOfKeys();
        return (SessionStoreReply.Opened) from.ask(new SessionStoreCall.Open(1, 1, WRITER, pass, 0));
    }

    /** Returns the end at which the session store takes no more. */
    private long fill(FakeClient from, long start) {
        Decoder piece = Decoder.of(new byte[PIECE_BYTES]);
        long end = start;
        while (end < BUDGET_BYTES
                && from.ask(new SessionStoreCall.Append(1, 1, WRITER, end, true, 0, false, 0, piece))
                        instanceof SessionStoreReply.Appended appended) {
            assertThat(appended.tight() || end <= group.diskBudgetBytes / 12 / 4 / 2)
                    .isTrue();
            end += PIECE_BYTES;
        }
        return end;
    }
}
