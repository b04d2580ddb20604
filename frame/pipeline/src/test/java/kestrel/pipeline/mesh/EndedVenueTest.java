package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.pipeline.Rig;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Standing;
import kestrel.protocol.Venue;
import org.junit.jupiter.api.Test;

class EndedVenueTest {
    @Test
    void aRestoredProcessTakesNoAddressFromTheHistoryThatEnded() {
        Mesh mesh = new Rig(1).world.host("a").start(platform -> new Mesh(platform, Rig.spec(), "a"));
        Leaders leaders = new Leaders(mesh);
        leaders.keepTo(7);
        Listing listing = new Listing(1, 1, List.of(), List.of());
        Placement placement = new Placement(List.of());
        Enrolment old =
                Rig.spec().process("b").movedTo(new Address("old", 1), "old").enrolment();

        leaders.offer(1, new Venue(1, listing, List.of(), placement.withEnrolled(List.of(old))));
        assertThat(leaders.venue()).isNull();
        assertThat(mesh.spec()).isEqualTo(Rig.spec());

        Venue restored = new Venue(
                2, listing.with(Standing.PLAIN.with(new History(7, 1), History.Cause.RESTORE)), List.of(), placement);
        leaders.offer(2, restored);
        assertThat(leaders.venue()).isEqualTo(restored);
    }
}
