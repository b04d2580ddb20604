package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionQuotasTest {
    private final SessionQuotas seats = new SessionQuotas(1000);

    @Test
    void keysThatTakeAllTheyCanLeaveSeatsForAnother() {
        List<SessionQuotas.Seat> first = takeAll("greedy-0");
        assertThat(first).hasSize(SessionQuotas.MAX_SESSIONS / 4);
        for (int key = 1; key < 15; key++) {
            assertThat(takeAll("greedy-" + key)).isNotEmpty();
        }
        assertThat(seats.tryTake("modest")).isNotNull();

        assertThat(seats.tryTake("greedy-0")).isNull();
        first.forEach(SessionQuotas.Seat::leave);
        assertThat(seats.tryTake("greedy-0")).isNotNull();
    }

    @Test
    void whenMemoryIsShortOnlyTheKeyThatHoldsTooMuchPays() {
        SessionQuotas.Seat modest = requireNonNull(seats.tryTake("modest"));
        List<SessionQuotas.Seat> many = takeAll("greedy");
        assertThat(modest.hold(400)).isTrue();
        many.forEach(seat -> seat.hold(3));

        assertThat(modest.hold(400)).isTrue();
        assertThat(many.getFirst().hold(3)).isFalse();
    }

    @Test
    void logonsTakeTurnsToCopyLargeSessionStoresAndCostNoSessionItsPlace() {
        SessionQuotas.Seat holder = requireNonNull(seats.tryTake("greedy"));
        List<SessionQuotas.Seat> many = takeAll("greedy");
        assertThat(many).filteredOn(seat -> seat.mayLoad(200)).hasSize(1);
        assertThat(holder.hold(1000)).isTrue();
        assertThat(requireNonNull(seats.tryTake("modest")).mayLoad(10)).isTrue();

        many.getFirst().leave();
        assertThat(many.getLast().mayLoad(200)).isTrue();
    }

    private List<SessionQuotas.Seat> takeAll(String keyId) {
        return Stream.generate(() -> seats.tryTake(keyId))
                .takeWhile(Objects::nonNull)
                .toList();
    }
}
