package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import kestrel.log.Archive;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.platform.OffloadThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.ArchiveMark;
import kestrel.replication.watch.SupersededGuard;
import kestrel.simworld.SimDisk;
import kestrel.state.FeedbackReducer;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.ReplicatedMachine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member alone with a short log. Only some simulated processes have an offload thread, so each story is told several times. */
class ReplicaTest {
    private static final int LIVES = 8;
    private static final int COMMITS = 5;

    /** Each entry makes a version of the venue. */
    private static final class Counter implements ReplicatedMachine {
        private long applied;

        @Override
        public void apply(long stamp, Batch batch) {
            applied++;
        }

        @Override
        public Venue venue() {
            Placement placement = new Placement(List.of(List.of("b"), List.of("b"), List.of("c")));
            return new Venue(applied, new Listing(1, 1, List.of(), List.of()), List.of(), placement);
        }

        @Override
        public Leadership lead(LeaderContext context) {
            throw new AssertionError("a member alone never leads");
        }

        @Override
        public FeedbackReducer newReducer() {
            throw new AssertionError("a member alone never leads");
        }

        @Override
        public void save(Encoder out) {}

        @Override
        public void load(Decoder in) {}
    }

    private final Trio trio = new Trio();
    private final SimDisk disk = trio.host("a").disk();
    private final List<Long> announced = new ArrayList<>();

    @BeforeEach
    void writeALog() {
        Trio.NAMES.forEach(trio::start);
        IntStream.range(0, COMMITS).forEach(_ -> trio.commit());
        trio.runSeconds(1);
        Trio.NAMES.forEach(name -> trio.host(name).kill());
    }

    @Test
    void itAnnouncesNoVenueThatItsCommittedLogLeadsPast() {
        for (int life = 0; life < LIVES; life++) {
            var _ = restart();
        }

        assertThat(announced).hasSize(LIVES).allMatch(version -> version >= COMMITS);
    }

    @Test
    void itWaitsForItsOffloadThreadBeforeItsFilesAreReplaced() {
        for (int life = 0; life < LIVES; life++) {
            FundsReplica replica = restart();
            List<String> order = new ArrayList<>();
            var _ = replica.offloadThread().run(OffloadThread.Task.BACKGROUND, () -> order.add("applied"));

            replica.onClosing();

            assertThat(order).containsExactly("applied");
        }
    }

    private FundsReplica restart() {
        List<FundsReplica> started = new ArrayList<>();
        trio.host("a").kill();
        trio.host("a").start(platform -> {
            Mesh mesh = new Mesh(platform, Trio.SPEC, "a");
            Host host = new Host(mesh, disk);
            Leaders leaders = new Leaders(mesh);
            leaders.onVenue(
                    () -> announced.add(Objects.requireNonNull(leaders.venue()).version()));
            Archive archive = Archive.ofTail(host.folder("archive"), "a");
            SupersededGuard fence = new SupersededGuard(host, disk, History.UNKNOWN, ArchiveMark.NONE);
            FundsReplica replica = new FundsReplica(
                    host, leaders, new Condition(mesh, leaders), fence, SiteSpec.SOLE, 0, _ -> new Counter(), archive);

            started.add(replica);
            return nowNanos -> Math.min(replica.replicate(nowNanos), replica.work(nowNanos));
        });
        trio.runSeconds(1);
        return started.getFirst();
    }
}
