package kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TargetNamesTest {
    @Test
    @SuppressWarnings("NullAway") // The names of copies never reach the tape.
    void onlyTheLatestNamesOfCopiesAreKept() {
        TargetNames names = new TargetNames(null);
        String target = "x".repeat(500);
        for (int id = 1; id <= 25_000; id++) {
            Ticket copy = new Ticket(id, "F", true);
            copy.account = 1;
            copy.id = id;
            copy.origClOrdId = target;
            names.putOfCopy(copy);
        }

        assertThat(names.heldBytes()).isLessThanOrEqualTo(8 << 20);
        assertThat(names.find(1, 1)).isNull();
        assertThat(names.find(1, 25_000)).isEqualTo(target);
    }
}
