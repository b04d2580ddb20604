package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberAddressesTest {
    private String role = "";

    @ParameterizedTest
    @ValueSource(strings = {"funds", "gateway"})
    void aMoveThatWasUndoneDoesNotComeBack(String moved) {
        role = moved;
        MemberAddresses between = venue(1).and(moveTo("away", 1));
        MemberAddresses undone = between.and(moveTo("home", 2)).and(venue(2));

        assertThat(undone.and(between)).isEqualTo(undone);
        assertThat(between.and(undone)).isEqualTo(undone);
        assertThat(undone.and(undone.and(moveTo("away", 3))).relocations()).hasSize(1);
    }

    private MemberAddresses venue(long version) {
        return new MemberAddresses(History.FIRST, version, List.of(at("home")), List.of(), Map.of());
    }

    private MemberAddresses moveTo(String host, long serial) {
        return MemberAddresses.of(List.of(new Relocation(at(host), serial, 1, List.of(at("home")))));
    }

    private Enrolment at(String host) {
        return new Enrolment(role + "-0", role, host, 1, 0, host);
    }
}
