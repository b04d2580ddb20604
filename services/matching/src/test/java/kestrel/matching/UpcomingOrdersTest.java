package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.Rules;
import org.junit.jupiter.api.Test;

class UpcomingOrdersTest {
    private static final int PAIR = 3;
    private static final int PRICES = 40;
    private static final int ORDERS_AT_A_PRICE = 500;
    private static final long ANY_PRICE = Levels.rank(BUY, 1);

    private final Books books = deepBook();
    private final UpcomingOrders upcoming = new UpcomingOrders(books, UpcomingOrders.Use.SWEEP);

    @Test
    void aLongSweepListsTheMakersOfTheNextOneToo() {
        sweep(1000);
        int listed = upcoming.remaining();
        assertThat(listed).isGreaterThan(1100);

        for (int i = 0; i < 100; i++) {
            books.remove(books.first(PAIR, BUY));
        }
        sweep(1000);

        assertThat(upcoming.remaining()).isEqualTo(listed - 1100);
    }

    @Test
    void aShortSweepListsLittleMoreThanItMeets() {
        sweep(20);

        assertThat(upcoming.remaining()).isLessThan(20);
    }

    @Test
    void anOrderThatIsNotListedIsNotForeseen() {
        sweep(1000);
        int better = books.add(1, 0, PAIR, BUY, 2000, 1, 1, 0);

        assertThat(upcoming.skipTo(better)).isFalse();
    }

    private void sweep(int lots) {
        for (int left = lots; left > 0; left--) {
            int maker = books.first(PAIR, BUY);
            upcoming.onMeeting(maker, left, ANY_PRICE);
            books.remove(maker);
        }
    }

    private static Books deepBook() {
        Memory memory = new Memory();
        Rules rules = new Rules(memory);
        rules.begin(Rulebook.LATEST);
        Books books = new Books(memory, rules);
        for (int id = 1; id <= PRICES * ORDERS_AT_A_PRICE; id++) {
            books.add(1, id, PAIR, BUY, 1000 - id % PRICES, 1, 1, 0);
        }
        return books;
    }
}
