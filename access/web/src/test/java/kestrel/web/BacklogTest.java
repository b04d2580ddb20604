package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private final List<Long> answers = new ArrayList<>();
    private final Backlog backlog = new Backlog(answers::add);

    @Test
    void anAnswerCountsOnlyAfterTheOperationsThatCameBeforeIt() {
        add(2, 10);
        backlog.addAnswer(1);
        add(1, 10);
        backlog.addAnswer(1);
        backlog.removeFirst();

        assertThat(answers).isEmpty();
        backlog.removeFirst();
        assertThat(answers).containsExactly(1L);
    }

    @Test
    void readingGoesOnUntilTheOperationsOrTheirBytesReachTheirBound() {
        add(1, Limits.WAITING_BYTES);
        assertThat(backlog.isFull()).isTrue();
        backlog.removeFirst();
        add(Limits.WAITING_OPERATIONS - 1, 10);
        assertThat(backlog.isFull()).isFalse();
        add(1, 10);
        assertThat(backlog.isFull()).isTrue();
    }

    private void add(int operations, int bytes) {
        backlog.add(Collections.nCopies(operations, new Fields()), bytes);
    }
}
