package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadTurnsTest {
    private final ReadTurns turns = new ReadTurns(3);
    private final List<String> started = new ArrayList<>();

    @Test
    void aKeysSocketsShareItsBoundInTurnAndAnotherKeyHasItsOwn() {
        new Socket("busy", "a").onTurn();
        new Socket("busy", "b").onTurn();
        new Socket("other", "x").onTurn();
        assertThat(String.join("", started)).isEqualTo("aaabxxx");

        started.clear();
        for (int i = 0; i < 5; i++) {
            turns.onEnded("busy");
        }
        assertThat(String.join("", started)).isEqualTo("abab");
    }

    /** It always has another read. */
    private final class Socket implements ReadTurns.Reader {
        private final String keyId;
        private final String name;
        private boolean hasOpen;

        Socket(String keyId, String name) {
            this.keyId = keyId;
            this.name = name;
        }

        @Override
        public void onTurn() {
            while (turns.tryStart(keyId, this, !hasOpen)) {
                hasOpen = true;
                started.add(name);
            }
        }
    }
}
