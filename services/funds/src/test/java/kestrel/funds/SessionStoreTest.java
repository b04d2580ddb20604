package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import kestrel.funds.fixstore.SessionStoreCalls;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;
import org.junit.jupiter.api.Test;

class SessionStoreTest extends Story {
    private static final long NAME = 7;
    private static final Reply APPENDED = new SessionStoreReply.Appended(1, false, 0, 0);
    private static final Reply STALE = new Reply.Failed(1, Reason.STALE);
    private static final Limits SMALL = Limits.DEFAULT.fitting(16 << 20);

    private final byte[] bytes = new byte[1 << 20];

    SessionStoreTest() {
        super(SMALL);
        new Random(1).nextBytes(bytes);
    }

    @Test
    void aNewWriterGetsWhatWasSealedAndFencesTheOldOneAcrossAFailover() {
        assertOpened(open(11), 11, 0, 0);
        assertThat(append(11, 0, 1000, true, 0)).isEqualTo(APPENDED);
        assertThat(append(11, 1000, 2008, true, 600)).isEqualTo(APPENDED);
        assertThat(append(11, 2008, 4000, false, 0)).isEqualTo(APPENDED);
        group.failOver();

        assertOpened(open(13), 24, 600, 2008);
        assertThat(append(11, 2008, 2016, true, 0)).isEqualTo(STALE);
        assertThat(append(24, 2008, 3000, true, 0)).isEqualTo(APPENDED);
        assertThat(read(24, 600)).isEqualTo(Arrays.copyOfRange(bytes, 600, 3000));
        assertThat(client.ask(new SessionStoreCall.Read(1, NAME, 24, 592))).isEqualTo(STALE);
    }

    @Test
    void requestsThatDependOnASessionStoreAreDecidedOnlyBehindItsSealedBytes() {
        open(11);
        append(11, 0, 512, true, 0);
        append(11, 512, 1024, false, 0);
        assertThat(orderBehind(11, 512, 1)).isEqualTo("locked 1");
        assertThat(orderBehind(11, 1024, 2)).as("unsealed").isEqualTo(FakeClient.WAITING);
        assertThat(client.replies)
                .anyMatch(reply -> reply instanceof Reply.Attached attached
                        && attached.status() == Reply.Attached.Status.NOT_ATTACHED);

        append(11, 1024, 2048, true, 0);
        client.reattach();
        venue.run();
        assertThat(client.answer(2)).isEqualTo("locked 1");

        open(13);
        assertThat(orderBehind(11, 1024, 3)).as("taken over").isEqualTo(FakeClient.WAITING);
    }

    @Test
    void aWriterThatWasHeldUpDoesNotDisplaceItsSuccessor() {
        open(11);
        open(13);
        assertThat(client.ask(new SessionStoreCall.Open(1, NAME, 11, pass(), 0)))
                .as("resent")
                .isEqualTo(STALE);
        assertThat(client.ask(new SessionStoreCall.Open(1, NAME, 15, pass(), 11)))
                .as("late")
                .isEqualTo(STALE);
        assertThat(append(24, 0, 8, true, 0)).isEqualTo(APPENDED);
    }

    @Test
    void resentCallsChangeNothingAndAGapIsTurnedDown() {
        open(11);
        append(11, 0, 512, false, 0);
        assertOpened(open(11), 11, 0, 0);
        assertThat(append(11, 0, 512, false, 0)).isEqualTo(APPENDED);
        assertThat(append(11, 520, 528, true, 0)).isEqualTo(STALE);
        assertThat(read(11, 0)).isEqualTo(Arrays.copyOf(bytes, 512));
    }

    @Test
    void aKeyThatFillsItsShareLeavesRoomForOthersAndSeesOnlyItsOwnSessionStores() {
        int share = (int) SMALL.sessionStoreBytes() / 4 / 8 * 8;
        open(11);
        assertThat(append(11, 0, share, true, 0)).isEqualTo(APPENDED);
        assertThat(append(11, share, share + 8, true, 0)).isEqualTo(new Reply.Failed(1, Reason.AT_CAPACITY));
        assertThat(append(11, share, share + 8, true, 8)).isEqualTo(new SessionStoreReply.Appended(1, true, 0, 0));

        FakeClient other = new FakeClient(venue, 0, new Key("other", "", Key.Access.READ, 1, 1), 1);
        assertThat(other.ask(new SessionStoreCall.Read(1, NAME, 11, 8))).isEqualTo(STALE);
        assertOpened(other.ask(new SessionStoreCall.Open(1, NAME, 11, pass(), 0)), 11, 0, 0);
        assertThat(withoutWindow(other.ask(new SessionStoreCall.Append(
                        1, NAME, 11, 0, true, 0, false, 0, new Decoder().wrap(bytes, 0, 64)))))
                .isEqualTo(APPENDED);
    }

    @Test
    void aTailThatATakeoverCutsOffTakesNoRoom() {
        int most = (int) SMALL.sessionStoreBytes() / 4 / 8 * 6 / 8 * 8;
        open(11);
        append(11, 0, most, false, 0);

        open(13);

        assertThat(append(24, 0, most, true, 0)).isEqualTo(APPENDED);
    }

    @Test
    void inAFullRoomANewWriterCanStillLogOn() {
        int share = (int) SMALL.sessionStoreBytes() / 4 / 8 * 8;
        open(11);
        append(11, 0, share, true, 0);

        assertThat(((SessionStoreReply.Opened) open(13)).windowBytes()).isEqualTo(8 << 10);

        assertThat(append(24, share, share + 1024, true, 0)).isInstanceOf(SessionStoreReply.Appended.class);
        assertThat(append(24, share + 1024, share + share / 16 * 8, true, 0))
                .isEqualTo(new Reply.Failed(1, Reason.AT_CAPACITY));
    }

    @Test
    void aClientCannotOpenASessionStoreOfItsOwnKey() {
        assertThat(client.ask(new SessionStoreCall.Open(1, NAME, 11, 0, 0)))
                .isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        assertThat(append(0, 0, 8, true, 0)).isEqualTo(STALE);
    }

    @Test
    void aReaderSeesWhatIsSealedAndFencesNobody() {
        assertOpened(open(SessionStoreCall.Open.READER), 0, 0, 0);
        open(11);
        append(11, 0, 512, true, 0);
        append(11, 512, 520, false, 0);
        assertOpened(open(SessionStoreCall.Open.READER), 11, 0, 512);
        assertThat(append(11, 520, 528, true, 0)).isEqualTo(APPENDED);
    }

    @Test
    void sessionsThatAreOverMakeRoomForNewOnesFromTheLongestUnused() {
        assertThat(session(0, 8, false)).isTrue();
        for (long name = 1; name < SessionStoreCalls.MAX_STORES_OF_KEY + 10; name++) {
            venue.advanceMillis(1);
            assertThat(session(name, 8, true)).isTrue();
            if (name == 100) {
                group.failOver();
            }
        }
        assertThat(LongStream.range(0, 200).filter(this::exists)).containsExactly(0L);
        assertThat(LongStream.range(4000, 4100)).allMatch(this::exists);
        assertThat(look(1).keyHasLostSessionStores()).isTrue();
    }

    @Test
    void aKeyHasALimitOnlyOnTheSessionsThatItUses() {
        LongStream.range(0, SessionStoreCalls.MAX_STORES_OF_KEY)
                .forEach(name -> client.ask(new SessionStoreCall.Open(1, name, 11, pass(), 0)));
        assertThat(session(-1, 8, false)).isFalse();
        assertThat(session(5, 8, true)).isTrue();

        assertThat(session(-1, 8, false)).isTrue();
        assertThat(LongStream.of(4, 5, 6).filter(this::exists)).containsExactly(4L, 6L);
    }

    @Test
    void theBytesOfASessionWithSomethingOpenGoOnlyOnceItIsAbandoned() {
        int most = (int) SMALL.sessionStoreBytes() / 4 / 8 * 6 / 8 * 8;
        assertThat(session(1, most, true)).isTrue();
        assertThat(session(2, most, false)).isTrue();
        assertThat(session(3, most, false)).isFalse();
        assertThat(LongStream.of(1, 2).filter(this::exists)).containsExactly(2L);

        venue.advanceMillis(Duration.ofHours(25).toMillis());
        assertThat(session(4, most, false)).isTrue();
        assertThat(exists(2)).isFalse();
    }

    @Test
    void aRedirectIsNeverDropped() {
        int most = (int) SMALL.sessionStoreBytes() / 4 / 8 * 6 / 8 * 8;
        assertThat(look(1).mayBecomeRedirect()).isTrue();
        session(1, SessionStoreCall.REDIRECT_BYTES, false);
        venue.advanceMillis(Duration.ofHours(25).toMillis());

        session(2, most, false);
        assertThat(session(3, most, false)).isFalse();

        assertThat(exists(1)).isTrue();
        assertThat(look(4).mayBecomeRedirect()).isFalse();
    }

    private String orderBehind(long generation, long position, long id) {
        client.call(new Call.RequireSessionStore(client.session, client.epoch, NAME, generation, position));
        long number = client.send(buy(id, BTC_USD, 1, 1));
        venue.run();
        return client.answer(number);
    }

    /** Returns whether there was room for it. */
    private boolean session(long name, int length, boolean idle) {
        client.ask(new SessionStoreCall.Open(1, name, 11, pass(), 0));
        return client.ask(new SessionStoreCall.Append(
                        1, name, 11, 0, true, 0, idle, 0, new Decoder().wrap(bytes, 0, length)))
                instanceof SessionStoreReply.Appended;
    }

    @Test
    void whileADiskIsShortOneKeyCannotUseUpWhatAllMayWrite() {
        open(11);
        group.pressure = Reason.DISK_FULL;
        Decoder piece = new Decoder().wrap(bytes, 0, 1 << 14);
        long end = 0;
        while (client.ask(new SessionStoreCall.Append(1, NAME, 11, end, true, end, false, 0, piece))
                instanceof SessionStoreReply.Appended) {
            end += piece.remaining();
        }
        assertThat(end).isBetween(1L << 20, 64L << 20);

        FakeClient other = new FakeClient(venue, 0, new Key("other", "", Key.Access.READ, 1, 1), 1);
        assertOpened(other.ask(new SessionStoreCall.Open(1, NAME, 11, pass(), 0)), 11, 0, 0);
        assertThat(other.ask(new SessionStoreCall.Append(1, NAME, 11, 0, true, 0, false, 0, piece)))
                .isInstanceOf(SessionStoreReply.Appended.class);
    }

    private static void assertOpened(Reply reply, long generation, long start, long end) {
        SessionStoreReply.Opened opened = (SessionStoreReply.Opened) reply;
        assertThat(opened)
                .isEqualTo(new SessionStoreReply.Opened(
                        1,
                        generation,
                        start,
                        end,
                        false,
                        opened.roomBytes(),
                        opened.windowBytes(),
                        opened.nowMicros(),
                        opened.mayHavePredecessor(),
                        opened.mayBecomeRedirect()));
    }

    private boolean exists(long name) {
        return look(name).generation() != 0;
    }

    private SessionStoreReply.Opened look(long name) {
        return (SessionStoreReply.Opened)
                client.ask(new SessionStoreCall.Open(1, name, SessionStoreCall.Open.READER, pass(), 0));
    }

    private long pass() {
        return Objects.requireNonNull(group.machine().venue()).digestOfKeys();
    }

    private Reply open(long writer) {
        return client.ask(
                new SessionStoreCall.Open(1, NAME, writer, pass(), look(NAME).generation()));
    }

    private Reply append(long generation, int from, int to, boolean seal, long start) {
        Decoder piece = new Decoder().wrap(bytes, from, to - from);
        return withoutWindow(
                client.ask(new SessionStoreCall.Append(1, NAME, generation, from, seal, start, false, 0, piece)));
    }

    private static Reply withoutWindow(Reply reply) {
        return reply instanceof SessionStoreReply.Appended told
                ? new SessionStoreReply.Appended(told.callId(), told.tight(), 0, 0)
                : reply;
    }

    private byte[] read(long generation, long position) {
        SessionStoreReply.Piece piece =
                (SessionStoreReply.Piece) client.ask(new SessionStoreCall.Read(1, NAME, generation, position));
        return new Encoder().raw(piece.bytes()).toArray();
    }
}
