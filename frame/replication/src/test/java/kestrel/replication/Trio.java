package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Membership;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/** Three machines of one group, each with a new log. */
public final class Trio {
    public static final List<String> NAMES = List.of("a", "b", "c");
    public static final ClusterSpec SPEC = new ClusterSpec(
            1,
            "secret",
            NAMES.stream()
                    .map(name -> new ProcessSpec(name, Role.FUNDS, new Address(name, 1), 0, null))
                    .toList(),
            Tuning.DEFAULT);

    public final World world = new World(1);
    private final Map<String, Member> members = new TreeMap<>();

    /** Stamps then follow the leader's wall clock at once, which is harsher than {@link VenueClock} allows. */
    boolean stampsLeap;

    public Trio() {
        NAMES.forEach(name -> Member.init(SPEC, host(name).disk(), Membership.ALL));
    }

    public Host host(String name) {
        return world.host(name);
    }

    public Member start(String name) {
        return start(name, name, SPEC);
    }

    /** The other methods know it by its machine. */
    Member start(String name, String machine, ClusterSpec file) {
        Host host = host(machine);
        members.put(
                machine,
                host.start(platform -> new Member(new Mesh(platform, file, name), host.disk(), () -> stampsLeap)));
        return member(machine);
    }

    /** As {@code ready-to-stop} does. */
    public void enterMaintenance(String name) {
        member(name).group.mayStop = true;
        host(name).post(() -> member(name).consensus.stepDown("it may stop"));
        runSeconds(2);
    }

    /** Has every member hear that this release's rules are active. */
    public void finalizeUpgrade() {
        Venue venue = new Venue(1, new Listing(1, 1, List.of(), List.of()), List.of(), new Placement(List.of()))
                .withRulebook(Rulebook.LATEST);
        members.forEach((name, member) -> host(name).post(() -> member.leaders.offer(1, venue)));
        runSeconds(1);
    }

    public Membership.Phase phaseAt(String name) {
        return Membership.of(member(name).log().tail().epoch()).phase();
    }

    public void assertGoesOnFrom(Cursor committed) {
        assertThat(commit().position()).isGreaterThan(committed.position());
        assertThat(member(awaitLeader()).log().log.segments().scan(Cursor.START, committed.position(), new Block(256)))
                .isEqualTo(committed);
    }

    public Member member(String name) {
        return Objects.requireNonNull(members.get(name));
    }

    public Optional<String> leader() {
        return members.keySet().stream()
                .filter(name -> host(name).isRunning())
                .filter(name -> member(name).consensus.leader() != null
                        && member(name).consensus.isCurrent())
                .findFirst();
    }

    public String awaitLeader() {
        await(() -> leader().isPresent());
        return leader().orElseThrow();
    }

    /** Has the leader commit one more entry. */
    public Cursor commit() {
        Member leader = member(awaitLeader());
        long before = leader.log().log.end();
        leader.propose();
        await(() -> leader.log().commit() > before);
        return leader.log().commitCursor();
    }

    public void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20))).isTrue();
    }

    public void runSeconds(long seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }
}
