package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Proof;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.DiskFile;
import kestrel.platform.RarePath;
import kestrel.protocol.Encoder;
import kestrel.replication.Member;
import kestrel.replication.Trio;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsensusTest {
    private static final String LOG = Store.logPath(ServiceNames.funds(0));
    private static final int DELETED = -1;

    private final Trio trio = new Trio();
    private final String leader;
    private final String follower;
    private final String other;

    ConsensusTest() {
        Trio.NAMES.forEach(trio::start);
        leader = trio.awaitLeader();
        List<String> rest =
                Trio.NAMES.stream().filter(name -> !name.equals(leader)).toList();
        follower = rest.getFirst();
        other = rest.getLast();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFollowerAtLeisureHearsOfCommitsWithTheNextEntriesOrSoonAfter(boolean atLeisure) {
        trio.host(other).kill();
        Mesh puppet = trio.host(other).start(platform -> new Mesh(platform, Trio.SPEC, other));
        puppet.listen();
        List<Long> bareNews = new ArrayList<>();
        puppet.on(MessageType.APPEND, (from, append) -> {
            long[] fields = LongStream.generate(append::varint).limit(7).toArray();
            append.i32();
            if (!append.hasRemaining()) {
                bareNews.add(Math.max(fields[2], fields[3]));
            }
            Encoder reply = from.begin(MessageType.APPENDED).varint(fields[0]).varint(fields[1]);
            reply.flag(false).varint(fields[6]).flag(false).varint(0).i32(0);
            reply.flag(false).flag(atLeisure);
            from.send();
        });
        trio.runSeconds(1);
        bareNews.clear();

        Member leading = trio.member(leader);
        for (int i = 0; i < 100; i++) {
            trio.host(leader).post(leading::propose);
            trio.world.runFor(Duration.ofMillis(1));
        }
        assertThat(bareNews.isEmpty()).isEqualTo(atLeisure);

        trio.await(() -> leading.log().log.durable() == leading.log().log.end());
        trio.world.runFor(Duration.ofMillis(3));
        assertThat(bareNews).endsWith(leading.log().log.end());
    }

    @Test
    void allLosePowerAtOnceAndStartAgainUnaided() {
        Cursor committed = trio.commit();
        Trio.NAMES.forEach(name -> trio.host(name).cutPower());
        Trio.NAMES.forEach(trio::start);

        assertLeaderHolds(committed);
    }

    @Test
    void aMemberWithAnOldDiskAndOneThatLagsWaitForTheThird() {
        SimDisk.Image old = trio.host(follower).disk().image();
        trio.host(other).kill();
        Cursor committed = trio.commit();
        trio.host(leader).kill();
        trio.host(follower).kill();
        trio.host(follower).disk().restore(old);
        trio.start(follower);
        trio.start(other);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        trio.start(leader);
        assertLeaderHolds(committed);
    }

    @Test
    void aMemberThatCannotServeYetPassesItsBetterLogToOneThatCan() {
        trio.member(follower).stopServing();
        trio.world.network().cutBothWays(trio.host(leader), trio.host(other));
        Cursor committed = trio.commit();
        trio.host(leader).kill();

        assertLeaderHolds(committed);
        assertThat(trio.leader()).contains(other);
    }

    @Test
    void ofTwoWithEqualLogsTheOneWithAPenaltyYields() {
        trio.member(follower).group.penalty = new LeaderPenalty(false, true, 0, 0);
        trio.commit();
        trio.runSeconds(1);
        trio.host(leader).kill();

        assertThat(trio.awaitLeader()).isEqualTo(other);
    }

    @Test
    void twoEmptyDisksKeepTheGroupDown() {
        trio.commit();
        Trio.NAMES.forEach(name -> trio.host(name).kill());
        trio.host(leader).disk().wipe();
        trio.host(follower).disk().wipe();
        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(10);

        assertThat(trio.leader()).isEmpty();
        assertThat(trio.member(other).deadEnd()).startsWith("2 members have lost their logs");
    }

    /** The second start finds the empty logs that the first one began. */
    @ParameterizedTest
    @ValueSource(ints = {DELETED, 0, Segments.HEADER_BYTES})
    void twoMembersThatLostTheirLogsAndKeptTheirSnapshotsKeepTheGroupDown(int bytesLeft) {
        trio.commit();
        trio.await(() -> trio.member(leader).snapshot() && trio.member(follower).snapshot());
        trio.host(other).kill();
        trio.commit();
        for (String name : List.of(leader, follower)) {
            trio.host(name).kill();
            SimDisk disk = trio.host(name).disk();
            disk.files(LOG).forEach(bytesLeft == DELETED ? disk::delete : file -> disk.cut(file, bytesLeft));
        }

        for (int start = 0; start < 2; start++) {
            Trio.NAMES.forEach(trio::start);
            trio.runSeconds(10);

            assertThat(trio.leader()).isEmpty();
            assertThat(trio.member(leader).deadEnd()).startsWith("2 members have lost their logs");
            Trio.NAMES.forEach(name -> trio.host(name).kill());
        }
    }

    @Test
    void twoLogsThatWereAwayForOneStartCountAgainOnceTheyAreBack() {
        trio.commit();
        trio.await(() -> trio.member(leader).snapshot() && trio.member(follower).snapshot());
        Cursor committed = trio.commit();
        Trio.NAMES.forEach(name -> trio.host(name).kill());
        List<SimDisk> disks =
                List.of(trio.host(leader).disk(), trio.host(follower).disk());
        List<Map<String, byte[]>> away = disks.stream()
                .map(disk -> disk.files(LOG).stream().collect(Collectors.toMap(path -> path, disk::readAll)))
                .toList();
        disks.forEach(disk -> disk.files(LOG).forEach(disk::delete));
        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        Trio.NAMES.forEach(name -> trio.host(name).kill());
        for (int i = 0; i < disks.size(); i++) {
            SimDisk disk = disks.get(i);
            disk.files(LOG).forEach(disk::delete);
            away.get(i).forEach((path, bytes) -> {
                try (DiskFile file = disk.create(path)) {
                    file.write(0, bytes, 0, bytes.length);
                }
            });
        }
        Trio.NAMES.forEach(trio::start);

        assertLeaderHolds(committed);
    }

    @Test
    void twoMembersWhoseSnapshotsWereAwayForOneStartCountAgainOnceTheyAreBack() {
        List<SimDisk> disks =
                List.of(trio.host(leader).disk(), trio.host(follower).disk());
        while (disks.stream().anyMatch(disk -> segments(disk).size() < 3)) {
            trio.commit();
        }
        trio.await(() -> trio.member(leader).snapshot() && trio.member(follower).snapshot());
        Cursor committed = trio.commit();
        Trio.NAMES.forEach(name -> trio.host(name).kill());
        List<Runnable> putBack = new ArrayList<>();
        for (SimDisk disk : disks) {
            disk.delete(segments(disk).getFirst());
            for (String path : disk.files(Store.snapshotPath(ServiceNames.funds(0)))) {
                byte[] bytes = disk.readAll(path);
                putBack.add(() -> disk.create(path).write(0, bytes, 0, bytes.length));
                disk.delete(path);
            }
        }
        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        Trio.NAMES.forEach(name -> trio.host(name).kill());
        putBack.forEach(Runnable::run);
        Trio.NAMES.forEach(trio::start);

        ReplicatedLog log = trio.member(trio.awaitLeader()).log();
        assertThat(log.log.segments().prove(committed, Long.MAX_VALUE, 256, new Block(256)))
                .isEqualTo(Proof.GENUINE);
    }

    private static List<String> segments(SimDisk disk) {
        return disk.files(LOG).stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
    }

    @Test
    void tailsThatAreTornJustBelowEverySnapshotLoseNothing() {
        Cursor committed = trio.commit();
        trio.await(() -> Trio.NAMES.stream().allMatch(name -> trio.member(name).snapshot()));
        for (String name : Trio.NAMES) {
            trio.host(name).kill();
            SimDisk disk = trio.host(name).disk();
            disk.cut(disk.files(LOG).getFirst(), Segments.HEADER_BYTES + (int) committed.position() - 7);
        }
        Trio.NAMES.forEach(trio::start);

        assertThat(trio.commit().position()).isGreaterThan(committed.position());
    }

    @Test
    void oneMemberThatLostItsLogAndKeptItsSnapshotRecovers() {
        trio.commit();
        trio.await(() -> trio.member(follower).snapshot());
        trio.commit();
        Trio.NAMES.forEach(name -> trio.host(name).kill());
        SimDisk disk = trio.host(follower).disk();
        disk.files(LOG).forEach(disk::delete);
        Trio.NAMES.forEach(trio::start);

        Cursor committed = trio.commit();

        trio.await(() -> trio.member(follower).log().commit() >= committed.position());
        assertThat(trio.member(follower).group.isRefilling()).isFalse();
    }

    @Test
    void aDiskThatWasStillBeingRefilledCountsAsLostAfterARestart() {
        trio.commit();
        trio.member(follower).group.setRefilling(true);
        Trio.NAMES.forEach(name -> trio.host(name).cutPower());
        trio.host(leader).disk().wipe();

        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();
    }

    @Test
    void aLeaderThatCannotReadWhatAFollowerAsksForOffersItsCommitAgain() {
        IntStream.range(0, 200).forEach(_ -> trio.commit());
        Log log = trio.member(leader).log().log;
        assertThat(log.cached(0)).isNull();
        trio.host(leader).disk().flipBit(log.segments().path(0), Segments.HEADER_BYTES + 2, 0);
        trio.host(other).kill();

        Mesh puppet = trio.host(other).start(platform -> new Mesh(platform, Trio.SPEC, other));
        puppet.listen();
        List<Long> offered = new ArrayList<>();
        puppet.on(MessageType.APPEND, (from, append) -> {
            long[] fields = LongStream.generate(append::varint).limit(7).toArray();
            Encoder reply = from.begin(MessageType.APPENDED).varint(fields[0]).varint(fields[1]);
            reply.flag(false)
                    .varint(0)
                    .flag(offered.isEmpty())
                    .varint(0)
                    .i32(Cursor.START.chain())
                    .flag(false)
                    .flag(false);
            from.send();
            offered.add(fields[6]);
        });
        trio.runSeconds(1);

        assertThat(offered).contains(0L).endsWith(trio.member(leader).log().commit());
    }

    @Test
    void twoRestartWithoutAMemberThatIsOutAndLaterLetItIn() {
        trio.host(other).kill();
        trio.runSeconds(5);
        Cursor committed = trio.commit();
        for (boolean emptied : List.of(false, true)) {
            trio.host(leader).cutPower();
            trio.host(follower).cutPower();
            if (emptied) {
                trio.host(leader).disk().wipe();
            }
            trio.start(leader);
            trio.start(follower);
            assertLeaderHolds(committed);
        }

        trio.start(other);
        trio.await(() -> trio.world.rarePaths().containsKey(RarePath.MEMBER_MARKED_IN));
        assertThat(trio.member(other).log().log.durable()).isGreaterThan(committed.position());
    }

    @Test
    void aDistantMemberIsLetInAlthoughTheLoadNeverLetsItComeNear() {
        trio.host(other).kill();
        trio.await(() -> trio.world.rarePaths().containsKey(RarePath.MEMBER_MARKED_OUT));
        trio.world.network().impair(trio.host(other), Duration.ofMillis(40), 0);
        trio.start(other);

        for (int i = 0; i < 10_000 && !trio.world.rarePaths().containsKey(RarePath.MEMBER_MARKED_IN); i++) {
            trio.host(leader).post(trio.member(leader)::propose);
            trio.world.runFor(Duration.ofMillis(1));
        }
        assertThat(trio.world.rarePaths()).containsKey(RarePath.MEMBER_MARKED_IN);
    }

    @Test
    void aMemberThatWasKilledAtAFailedSyncDoesNotCountWhatItsDeviceLacks() {
        trio.commit();
        trio.runSeconds(1);
        trio.host(follower).disk().killAtFailedSync();
        trio.commit();
        trio.await(() -> !trio.host(follower).isRunning());
        trio.start(follower);
        Cursor committed = trio.commit();
        trio.runSeconds(1);
        assertThat(trio.member(follower).log().log.durable()).isGreaterThanOrEqualTo(committed.position());

        trio.host(follower).cutPower();
        Segments left = new Segments(new Folder(trio.host(follower).disk(), LOG, Trio.SPEC.id()));
        assertThat(left.scan(Cursor.START, committed.position(), new Block(256)))
                .isEqualTo(committed);
    }

    @Test
    void aLeaderThatWasCutOffDropsWhatItAloneHeld() {
        trio.commit();
        trio.world.network().cutBothWays(trio.host(leader), trio.host(follower));
        trio.world.network().cutBothWays(trio.host(leader), trio.host(other));
        trio.member(leader).propose();
        trio.runSeconds(1);
        Cursor committed = trio.commit();
        trio.world.network().healAll();

        trio.await(() -> trio.member(leader).log().commitCursor().equals(committed));
    }

    private void assertLeaderHolds(Cursor committed) {
        ReplicatedLog log = trio.member(trio.awaitLeader()).log();
        trio.await(() -> log.log.durable() >= committed.position());
        assertThat(log.log.segments().scan(Cursor.START, committed.position(), new Block(256)))
                .isEqualTo(committed);
    }
}
