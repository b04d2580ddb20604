package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.platform.Agent;
import kestrel.platform.DiskFile;
import kestrel.replication.Trio;
import kestrel.replication.consensus.VoteSlots.Vote;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;

class VoteSlotsTest {
    @Test
    void aLossOfPowerAmidAWriteLeavesThatVoteOrTheOneBefore() {
        Set<Vote> found = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            Host host = new World(seed).host("a");
            Folder folder = new Folder(host.disk(), "", 1);
            VoteSlots earlier = new VoteSlots(folder);
            earlier.write(new Vote(4, Group.NOBODY));
            if (seed % 2 == 0) {
                earlier.write(new Vote(5, Group.NOBODY));
            }
            earlier.write(new Vote(5, 1));
            host.disk().haltAfter(seed / 2 % 3, true);
            var _ = host.tryStart(_ -> {
                new VoteSlots(folder).write(new Vote(6, 2));
                return _ -> Agent.IDLE;
            });
            host.disk().disarm();
            host.cutPower();
            found.add(new VoteSlots(folder).latest());
        }

        assertThat(found).containsExactlyInAnyOrder(new Vote(5, 1), new Vote(6, 2));
    }

    @Test
    void aDamagedOrMissingSlotIsTheNextToBeWritten() {
        Folder folder = new Folder(new World(1).host("a").disk(), "", 1);
        VoteSlots slots = new VoteSlots(folder);
        slots.write(new Vote(1, 0));
        slots.write(new Vote(2, 0));
        try (DiskFile file = folder.disk().open("vote-1")) {
            file.write(0, new byte[100], 0, 100);
        }
        new VoteSlots(folder).write(new Vote(3, 0));
        assertThat(new VoteSlots(folder).latest()).isEqualTo(new Vote(3, 0));

        folder.disk().delete("vote-1");
        assertThat(new VoteSlots(folder).latest()).isEqualTo(new Vote(1, 0));
        new VoteSlots(folder).write(new Vote(4, 0));
        assertThat(new VoteSlots(folder).latest()).isEqualTo(new Vote(4, 0));
    }

    @Test
    void untilTheUpgradeIsFinalEveryVoteIsWhereTheReleaseBeforeReadsIt() {
        Trio trio = new Trio();
        Trio.NAMES.forEach(trio::start);
        trio.host(trio.awaitLeader()).kill();
        String leader = trio.awaitLeader();

        assertThat(termInOldFile(trio, leader))
                .isEqualTo(trio.member(leader).group.term());
    }

    @Test
    void afterThatAVoteIsInTheSlotsAloneAndOutlastsALossOfPower() {
        Trio trio = new Trio();
        Trio.NAMES.forEach(trio::start);
        String first = trio.awaitLeader();
        trio.finalizeUpgrade();
        trio.host(first).kill();
        String leader = trio.awaitLeader();
        long term = trio.member(leader).group.term();
        List<String> voters =
                Trio.NAMES.stream().filter(name -> !name.equals(first)).toList();

        voters.forEach(name -> trio.host(name).cutPower());

        for (String name : voters) {
            assertThat(termInOldFile(trio, name)).isLessThan(term);
            Group restarted = trio.start(name).group;
            assertThat(restarted.term()).isEqualTo(term);
            assertThat(restarted.name(restarted.votedFor())).isEqualTo(leader);
        }
    }

    private static long termInOldFile(Trio trio, String name) {
        Folder data = new Folder(trio.host(name).disk(), "", Trio.SPEC.id());
        return Objects.requireNonNull(RecordFile.read(data, "term")).varint();
    }
}
