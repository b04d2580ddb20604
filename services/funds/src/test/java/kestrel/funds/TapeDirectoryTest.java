package kestrel.funds;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import kestrel.funds.tables.TapeDirectory;
import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.TapeCall;
import kestrel.protocol.funds.TapeReply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the first of three partitions knows of the others' tapes. */
class TapeDirectoryTest {
    private final FakeVenue venue = new FakeVenue(3, Limits.DEFAULT);
    private final FakeGroup group = venue.groups.getFirst();
    private final FakeClient client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 77);

    @AfterEach
    void endsConsistent() {
        venue.assertConsistent();
    }

    @Test
    void aNameIsKeptAcrossAFailover() {
        assertThat(locate(7, 2)).isEqualTo(new TapeReply.Located(1));
        group.failOver();

        assertThat(partitionsOf(7)).isEqualTo(0b100);
        assertThat(partitionsOf(8)).isZero();
    }

    @Test
    void onlyTheVenueMayNoteOneAndOnlyInAPartitionThatItHas() {
        Reply forbidden = new Reply.Failed(1, Reason.FORBIDDEN);
        assertThat(client.ask(new TapeCall.Locate(1, 7, 0, 2))).isEqualTo(forbidden);
        assertThat(locate(7, 3)).isEqualTo(forbidden);
        assertThat(partitionsOf(7)).isZero();
    }

    @Test
    void aKeyOfAnEarlierReleaseMayHaveAnyTapeWhereThatPutIt() {
        group.goBackTo(Rulebook.V0_5);
        group.failOver();

        assertThat(partitionsOf(7)).isEqualTo(0b010);
        assertThat(partitionsOf(-1)).isEqualTo(0b100);
    }

    @Test
    void beyondItsShareAKeyMayHaveAnyTapeInThePartitionsThatItNames() {
        LongStream.range(0, TapeDirectory.MAX_NAMES_OF_KEY).forEach(name -> locate(name, 1));
        assertThat(partitionsOf(-1)).isZero();

        locate(-2, 2);
        assertThat(partitionsOf(-1)).isEqualTo(0b100);
        assertThat(partitionsOf(-2)).isEqualTo(0b100);
    }

    private Reply locate(long name, int partition) {
        return client.ask(new TapeCall.Locate(1, name, pass(), partition));
    }

    private long partitionsOf(long name) {
        return ((TapeReply.Opened) client.ask(new TapeCall.Open(1, name, TapeCall.Open.READER, pass(), 0))).elsewhere();
    }

    private long pass() {
        return requireNonNull(group.machine().venue()).digestOfKeys();
    }
}
