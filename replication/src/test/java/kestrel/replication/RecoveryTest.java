package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.log.Cursor;
import kestrel.pipeline.Link;
import kestrel.pipeline.Mesh;
import kestrel.pipeline.MessageType;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

/** The model's counterexamples, played against a real member {@code c} by puppets in the other two places. */
class RecoveryTest {
    private static final long TERM = 2;

    private final Trio trio = new Trio();
    private final Member member = trio.start("c");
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
        mesh.on(MessageType.ASK_STANDING, (from, question) -> {
            if (name.equals("b") && answersLeftAtB == 0) {
                return;
            }
            answersLeftAtB -= name.equals("b") ? 1 : 0;
            new Recovery.Standing(TERM, member.log().tail(), false)
                    .write(from.begin(MessageType.STANDING).varint(question.varint()));
            from.send();
        });
        return mesh;
    }

    /** The first entry of the term, which its leader says that it has synced. */
    private void sendSyncedEntry(Link leader) {
        Cursor end = new Cursor(member.log().log.end(), member.log().log.endChain());
        Encoder batch = new BatchWriter(0).finish(Membership.ALL.epoch(TERM), end.position());
        Encoder block = new Encoder()
                .i32(end.chain())
                .varint(Long.BYTES + batch.size())
                .i64(2)
                .raw(batch);
        block.i32(Bytes.crc32c(block.array(), 0, block.size()));
        long synced = end.position() + block.size() - Integer.BYTES;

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
