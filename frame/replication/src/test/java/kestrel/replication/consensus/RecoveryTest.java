package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.log.Cursor;
import kestrel.log.Segments;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.replication.BatchWriter;
import kestrel.replication.Member;
import kestrel.replication.Trio;
import org.junit.jupiter.api.Test;

/** The model's counterexamples, played against a real member {@code c} by puppets in the other two places. */
class RecoveryTest {
    private static final long TERM = 2;

    private final Trio trio = new Trio();
    private final Member member = trio.start("c");
    private final Set<Long> pulledFrom = new HashSet<>();
    private long bytesAheadAtPuppets;
    private int votesAsked;
    private int answersLeftAtB = Integer.MAX_VALUE;

    @Test
    void aFollowerCommitsWhatItAndItsLeaderHaveSynced() {
        Link leader = recoverAndDial();
        long before = member.log().commit();

        sendSyncedEntry(leader);
        assertThat(member.log().commit())
                .isGreaterThan(before)
                .isEqualTo(member.log().log.end());
    }

    @Test
    void anAppendFromALeadersEarlierLifeIsIgnoredOnceItRecovers() {
        Link earlierLife = recoverAndDial();
        long before = member.log().log.end();
        Link laterLife = dial(trio.host("a again").start(platform -> new Mesh(platform, Trio.SPEC, "a")));
        laterLife.begin(MessageType.ASK_STANDING).varint(0);
        laterLife.send();
        trio.runSeconds(1);

        sendSyncedEntry(earlierLife);
        assertThat(member.log().log.end()).isEqualTo(before);
    }

    @Test
    void aLeaderIsFollowedAlthoughTheMachineThatItReplacedHasAskedSince() {
        Link leader = recoverAndDial();
        long before = member.log().log.end();
        Link replaced = dial(trio.host("old a").start(platform -> new Mesh(platform, Trio.SPEC, "a")));
        replaced.begin(MessageType.ASK_STANDING).varint(0);
        replaced.send();
        trio.runSeconds(1);
        trio.host("old a").kill();

        sendSyncedEntry(leader);
        sendSyncedEntry(leader);

        assertThat(member.log().log.end()).isGreaterThan(before);
    }

    @Test
    void anAnswerFromBeforeAnotherMembersRestartDoesNotCount() {
        answersLeftAtB = 1;
        puppet("b");
        trio.runSeconds(1);
        assertThat(answersLeftAtB).isZero();
        puppet("a");
        trio.runSeconds(1);
        assertThat(votesAsked).isZero();

        answersLeftAtB = Integer.MAX_VALUE;
        trio.await(() -> votesAsked > 0);
    }

    /** The leader may be unable to send it again. */
    @Test
    void aFollowerCommitsAnEntryThatItHoldsOnceTheLeadersChainMatches() {
        Link leader = recoverAndDial();
        sendEntry(leader, false);
        Cursor end = end();
        assertThat(member.log().commit()).isLessThan(end.position());

        Encoder out = leader.begin(MessageType.APPEND).varint(TERM).varint(2).varint(end.position());
        out.varint(0).varint(0).varint(0).varint(end.position()).i32(end.chain());
        leader.send();
        trio.runSeconds(1);

        assertThat(member.log().commitCursor()).isEqualTo(end);
    }

    @Test
    void aMemberWhosePullFromItsCommitFailsAlsoPullsFromItsEnd() {
        sendEntry(recoverAndDial(), false);
        long end = member.log().log.end();
        bytesAheadAtPuppets = 100;
        trio.host("c").kill();

        Member restarted = trio.start("c");
        trio.runSeconds(1);

        assertThat(restarted.log().commit()).isLessThan(end);
        assertThat(pulledFrom).contains(restarted.log().commit(), end);
    }

    @Test
    void damageToAnUncommittedEntryStopsTheMemberAlthoughItHasTheEntryInMemory() {
        Link leader = recoverAndDial();
        Cursor before = end();
        sendEntry(leader, false);
        member.log().requireReadableEnd(before);

        trio.host("c")
                .disk()
                .flipBit(member.log().log.segments().path(0), Segments.HEADER_BYTES + (int) before.position() + 2, 0);

        assertThatThrownBy(() -> member.log().requireReadableEnd(before))
                .hasMessageContaining("start the process again");
    }

    @Test
    void anOlderLogGetsNoVoteWhateverItsPhase() {
        Link candidate = recoverAndDial();
        sendSyncedEntry(candidate);

        long term = TERM;
        for (Membership.Phase phase : Membership.Phase.values()) {
            new Tail(new Membership(phase, 2).epoch(TERM - 1), 1)
                    .write(LeaderPenalty.NONE.write(
                            candidate.begin(MessageType.ASK_VOTE).flag(false).varint(++term)));
            candidate.send();
            trio.runSeconds(1);

            assertThat(member.group.term()).isEqualTo(term);
            assertThat(member.group.votedFor()).isEqualTo(Group.NOBODY);
        }
    }

    @Test
    void aLeaderThatLacksACommitIsProofOfLoss() {
        Link leader = recoverAndDial();
        Cursor end = end();
        sendSyncedEntry(leader);
        List<RuntimeException> crashes = new ArrayList<>();
        trio.host("c").onCrash(crashes::add);

        Encoder out =
                leader.begin(MessageType.APPEND).varint(TERM + 1).varint(1).varint(0);
        out.varint(0).varint(end.position()).varint(0).varint(end.position()).i32(end.chain());
        leader.send();
        trio.runSeconds(1);

        assertThat(crashes).singleElement().asString().contains("a history has been lost");
    }

    private Cursor end() {
        return new Cursor(member.log().log.end(), member.log().log.endChain());
    }

    private Link recoverAndDial() {
        Mesh a = puppet("a");
        puppet("b");
        trio.await(() -> votesAsked > 0);
        return dial(a);
    }

    private Link dial(Mesh from) {
        Link link = from.link("c");
        trio.await(link::isOpen);
        return link;
    }

    private Mesh puppet(String name) {
        Mesh mesh = trio.host(name).start(platform -> new Mesh(platform, Trio.SPEC, name));
        mesh.listen();
        mesh.on(MessageType.ASK_VOTE, (_, _) -> votesAsked++);
        mesh.onCall(MessageType.PULL, (question, answer) -> {
            pulledFrom.add(Cursor.read(question).position());
            answer.accept(new Encoder());
        });
        mesh.on(MessageType.ASK_STANDING, (from, question) -> {
            if (name.equals("b") && answersLeftAtB == 0) {
                return;
            }
            answersLeftAtB -= name.equals("b") ? 1 : 0;
            Tail own = member.log().tail();
            new Recovery.Standing(
                            TERM,
                            new Tail(own.epoch(), own.position() + bytesAheadAtPuppets),
                            PairLease.Times.of(member.group, member.log()),
                            false,
                            true,
                            true,
                            member.group.tenures())
                    .write(from.begin(MessageType.STANDING).varint(question.varint()));
            from.send();
        });
        return mesh;
    }

    /** The first entry of the term, which its leader says that it has synced. */
    private void sendSyncedEntry(Link leader) {
        sendEntry(leader, true);
    }

    private void sendEntry(Link leader, boolean leaderHasSynced) {
        Cursor end = end();
        Encoder batch = new BatchWriter(0).finish(Membership.ALL.epoch(TERM), end.position());
        Encoder block = new Encoder()
                .i32(end.chain())
                .varint(Long.BYTES + batch.size())
                .i64(2)
                .raw(batch);
        block.i32(Bytes.crc32c(block.array(), 0, block.size()));
        long synced = leaderHasSynced ? end.position() + block.size() - Integer.BYTES : 0;

        Encoder out = leader.begin(MessageType.APPEND)
                .varint(TERM)
                .varint(1)
                .varint(0)
                .varint(synced);
        out.varint(end.position()).varint(0).varint(end.position()).i32(end.chain());
        out.varint(end.position()).raw(block);
        leader.send();
        trio.runSeconds(1);
    }
}
