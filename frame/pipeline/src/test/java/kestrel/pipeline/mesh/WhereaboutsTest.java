package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import org.junit.jupiter.api.Test;

class WhereaboutsTest {
    private static final List<Enrolment> LOGGED = List.of(at("home"));

    @Test
    void aMoveThatWasUndoneDoesNotComeBack() {
        Whereabouts between = venue(1).and(moveTo("away", 1));
        Whereabouts undone = between.and(moveTo("home", 2)).and(venue(2));

        assertThat(undone.and(between)).isEqualTo(undone);
        assertThat(between.and(undone)).isEqualTo(undone);
        assertThat(undone.and(undone.and(moveTo("away", 3))).relocations()).hasSize(1);
    }

    private static Whereabouts venue(long version) {
        return new Whereabouts(History.FIRST, version, LOGGED, List.of(), Map.of());
    }

    private static Whereabouts moveTo(String host, long serial) {
        return Whereabouts.of(List.of(new Relocation(at(host), serial, 1, LOGGED)));
    }

    private static Enrolment at(String host) {
        return new Enrolment("funds-0", "funds", host, 1, 0, host);
    }
}
