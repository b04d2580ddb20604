package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.web.ReadTurns.Question;
import org.junit.jupiter.api.Test;

class ReadTurnsTest {
    private static final Question BUSY = list("busy", 1);

    private final ReadTurns turns = new ReadTurns();
    private final StringBuilder started = new StringBuilder();

    @Test
    void socketsThatAskTheSameShareItsBoundInTurn() {
        new Socket(BUSY, "a").onTurn();
        new Socket(BUSY, "b").onTurn();
        assertThat(started).hasToString("a".repeat(ReadTurns.OPEN_LISTS));

        started.setLength(0);
        for (int i = 0; i < 4; i++) {
            turns.onEnded(BUSY);
        }
        assertThat(started).hasToString("abab");
    }

    @Test
    void anotherAccountOrKeyWaitsForNoneOfThem() {
        Socket socket = new Socket(BUSY, "a");
        socket.onTurn();

        assertThat(turns.tryStart(list("busy", 2), socket)).isTrue();
        assertThat(turns.tryStart(list("other", 1), socket)).isTrue();
    }

    @Test
    void waitingReadsAreBoundedForTheKeyButEverySocketHasAFew() {
        int many = ReadTurns.WAITING_OF_ANY_SOCKET + 1;
        turns.countWaiting("busy", ReadTurns.WAITING_READS + 1);
        assertThat(turns.mayWait("busy", many)).isFalse();
        assertThat(turns.mayWait("busy", many - 1)).isTrue();
        assertThat(turns.mayWait("other", many)).isTrue();

        turns.countWaiting("busy", -1);
        assertThat(turns.mayWait("busy", many)).isTrue();
    }

    @Test
    void listsOfManyAccountsAreBoundedForTheKeyButEverySocketHasAFew() {
        turns.countLists("busy", 0, Limits.OPEN_CALLS);
        assertThat(turns.hasPlaceForList("busy", 0, ReadTurns.LISTS_OF_ANY_SOCKET))
                .isFalse();
        assertThat(turns.hasPlaceForList("busy", 0, ReadTurns.LISTS_OF_ANY_SOCKET - 1))
                .isTrue();
        assertThat(turns.hasPlaceForList("other", 0, ReadTurns.LISTS_OF_ANY_SOCKET))
                .isTrue();

        turns.countLists("busy", 0, -1);
        assertThat(turns.hasPlaceForList("busy", 0, ReadTurns.LISTS_OF_ANY_SOCKET))
                .isTrue();
    }

    @Test
    void eachPartitionHasPlacesOfItsOwn() {
        turns.countLists("busy", 1, Limits.OPEN_CALLS);
        assertThat(turns.hasPlaceForList("busy", 0, ReadTurns.LISTS_OF_ANY_SOCKET))
                .isTrue();

        turns.countLists("busy", 0, 1);
        turns.countLists("busy", 0, -1);
        assertThat(turns.hasPlaceForList("busy", 1, ReadTurns.LISTS_OF_ANY_SOCKET))
                .isFalse();
    }

    private static Question list(String keyId, long account) {
        return new Question(keyId, Operation.ORDERS, account, "", 0);
    }

    /** It always has another read. */
    private final class Socket implements ReadTurns.Reader {
        private final Question question;
        private final String name;

        Socket(Question question, String name) {
            this.question = question;
            this.name = name;
        }

        @Override
        public void onTurn() {
            while (turns.tryStart(question, this)) {
                started.append(name);
            }
        }
    }
}
