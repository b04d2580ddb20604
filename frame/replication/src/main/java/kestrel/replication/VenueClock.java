package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The venue's time at one member. It runs on the monotonic clock, and is set by the middle one of the three members'
 * wall clocks. Stamps never go back, so a single wall clock that was believed while it ran ahead would spoil every later
 * time.
 *
 * <p>Each clock is held as its <em>offset</em>: what it read, less this member's monotonic clock, in microseconds.
 */
final class VenueClock {
    private static final long ASK_GAP_NANOS = 250_000_000;
    private static final long READING_LASTS_NANOS = 4 * ASK_GAP_NANOS;
    /** A correction up to this is made at once, and a wall clock this close is not worth a note. */
    private static final long SMALL_MICROS = 100_000;
    /** A larger one must be wanted for as long as it is large, or for this long. Members may share a host's clock. */
    private static final long LONGEST_DOUBT_MICROS = 60_000_000;

    /** Two clocks that differ by more than this cannot both be sound. */
    private static final long LARGE_MICROS = 10 * SMALL_MICROS;

    private static final long NOTE_GAP_NANOS = 60_000_000_000L;
    private static final long NEVER = Long.MIN_VALUE / 2;

    /** Another member's wall clock. It was read between the question and the answer, so only its bounds are known. */
    private static final class Peer {
        final Link link;
        long least;
        long most;
        long skewMicros;
        long heardAt = NEVER;
        long askAt;
        boolean asked;

        Peer(Link link) {
            this.link = link;
        }

        long distanceTo(long clock) {
            return Math.abs(clock - Math.clamp(clock, least, most));
        }
    }

    private enum Footing {
        NONE,
        /** Only two clocks have been read, and they differ, or may. */
        GUESSED,
        AGREED
    }

    private final Platform platform;
    private final List<Peer> peers;
    private final LongSupplier loggedMicros;
    private final LongSupplier skewMicros;
    private Footing footing = Footing.NONE;
    private long offset;
    private long doubtedSince = NEVER;
    private long notedAt = NEVER;
    private long laterGuess;
    private long lastOwn;
    private long suspendedNanos;
    private int leaps;

    /** From a leap of the wall clock until another member has answered. The monotonic clock may have stood still. */
    private boolean shaken;

    /** Whether the time was set by this wall clock, on answers too slow to show that it is not ahead. No other member takes it then. */
    private boolean mayBeAhead;

    /** Whether the skews chose the guess, on a prompt answer. It then stands while either clock still shows it. */
    private boolean chosenBySkews;

    /**
     * @param loggedMicros the time of the log's last entry, as far as this member knows it
     * @param skewMicros how far this wall clock was ahead of the venue's time, when a member was last out
     */
    VenueClock(Mesh mesh, List<Link> otherMembers, LongSupplier loggedMicros, LongSupplier skewMicros) {
        platform = mesh.platform();
        peers = otherMembers.stream().map(Peer::new).toList();
        this.loggedMicros = loggedMicros;
        this.skewMicros = skewMicros;
        lastOwn = platform.wallMicros() - platform.nanos() / 1000;
        suspendedNanos = platform.suspendedNanos();
        mesh.onCall(MessageType.ASK_TIME, (_, answer) -> {
            boolean sure = isSet() && footing == Footing.AGREED && !mayBeAhead;
            answer.accept(new Encoder()
                    .i64(platform.wallMicros())
                    .flag(sure)
                    .i64(micros())
                    .signed(skewMicros.getAsLong()));
        });
    }

    /** False until another member's clock has been read, and again after each leap of this one's. Nothing is decided then. */
    boolean isSet() {
        var _ = readOwn();
        return footing != Footing.NONE && !shaken;
    }

    /** How much later the time may truly be. It is zero unless the time rests on the earlier of two distant clocks. */
    long doubtMicros() {
        return footing == Footing.GUESSED ? laterGuess - offset : 0;
    }

    /** Since the Unix epoch. A correction may move it either way. */
    long micros() {
        return platform.nanos() / 1000 + offset;
    }

    /** The same, or the wall clock while this one is not set. */
    long bestMicros() {
        return isSet() ? micros() : platform.wallMicros();
    }

    void step(long nowNanos) {
        for (int i = 0; i < peers.size(); i++) {
            Peer peer = peers.get(i);
            if (nowNanos >= peer.askAt && !peer.asked && peer.link.isOpen()) {
                peer.asked = true;
                peer.askAt = nowNanos + ASK_GAP_NANOS;
                int leapsBefore = leaps;
                peer.link.call(MessageType.ASK_TIME, new Encoder(0), answer -> {
                    peer.asked = false;
                    long own = readOwn();
                    if (answer != null && leaps == leapsBefore) {
                        onAnswer(peer, own, nowNanos, answer);
                    }
                });
            }
        }
    }

    /** Returns the wall clock's offset. */
    private long readOwn() {
        // In this order, a pause between the two readings can only make the wall clock seem behind.
        long own = platform.wallMicros() - platform.nanos() / 1000;
        if (own - lastOwn > SMALL_MICROS) {
            long suspendedBefore = suspendedNanos;
            suspendedNanos = platform.suspendedNanos();
            long missed = Math.min((suspendedNanos - suspendedBefore) / 1000, own - lastOwn);
            offset += missed > SMALL_MICROS / 2 ? missed : 0;
            shaken = true;
            leaps++;
            for (Peer peer : peers) {
                peer.heardAt = NEVER;
                peer.askAt = 0;
            }
        }
        lastOwn = own;
        return own;
    }

    private void onAnswer(Peer peer, long own, long askedNanos, Decoder answer) {
        long nowNanos = platform.nanos();
        long now = nowNanos / 1000;
        long theirWall = answer.i64();
        peer.least = theirWall - now;
        peer.most = theirWall - askedNanos / 1000;
        peer.heardAt = nowNanos;
        shaken = false;

        boolean sure = answer.flag();
        long theirTime = answer.i64();
        peer.skewMicros = answer.signed();
        boolean inStep = Math.abs(theirTime - theirWall) <= SMALL_MICROS;
        // A monotonic clock can stand still, and never leaps. So of two times that are each kept by one, the later is
        // right.
        if (sure && (footing != Footing.AGREED || mayBeAhead || (inStep && theirTime - now - offset > SMALL_MICROS))) {
            footing = Footing.AGREED;
            doubtedSince = NEVER;
            offset = own >= theirTime - now && own <= theirTime - askedNanos / 1000 ? own : theirTime - now;
            mayBeAhead = offset - (theirTime - now) > SMALL_MICROS;
        }
        review(own, nowNanos);
        noteIfWrong(own, nowNanos);
    }

    private void review(long own, long nowNanos) {
        List<Peer> heard = new ArrayList<>(peers);
        heard.removeIf(peer -> nowNanos - peer.heardAt > READING_LASTS_NANOS);
        long least = heard.stream().mapToLong(peer -> peer.least).min().orElseThrow();
        long most = heard.stream().mapToLong(peer -> peer.most).max().orElseThrow();
        boolean heardAll = heard.size() == peers.size();
        // The bounds of the middle clock.
        long earliest = heardAll ? middle(own, heard.getFirst().least, heard.getLast().least) : least;
        long latest = heardAll ? middle(own, heard.getFirst().most, heard.getLast().most) : most;
        boolean mayBeMiddle = own >= least && own <= most;
        if (footing == Footing.GUESSED && latest - earliest > SMALL_MICROS && (mayBeMiddle || !heardAll)) {
            // A late answer fits almost any clock, so it must not undo what earlier ones have shown.
            return;
        }
        if (mayBeMiddle && latest - earliest <= SMALL_MICROS) {
            moveTo(own, nowNanos);
        } else if (heardAll) {
            moveTo(footing == Footing.AGREED ? Math.clamp(offset, earliest, latest) : earliest, nowNanos);
        } else if (footing == Footing.AGREED) {
            // The monotonic clock votes in place of the absent member.
            long other = Math.clamp(offset, least, most);
            moveTo(middle(offset, own, other), nowNanos);
        } else {
            guess(own, heard.getFirst(), nowNanos);
        }
        mayBeAhead &= offset - earliest > SMALL_MICROS;
    }

    /**
     * If the two clocks were about as far apart while the venue last ran, this takes the one that was right then. Otherwise, of two
     * distant times after the log's, it takes the earlier, which can still be put right. Whether the earlier is before the log's would
     * be no test: a slow answer makes a right clock seem so.
     */
    private void guess(long own, Peer peer, long nowNanos) {
        // The peer's clock, if neither has moved since the venue last ran.
        long expected = own - skewMicros.getAsLong() + peer.skewMicros;
        long unexplained = peer.distanceTo(expected);
        long ownSkew = Math.abs(skewMicros.getAsLong());
        long theirSkew = Math.abs(peer.skewMicros);
        boolean far = peer.distanceTo(own) > LARGE_MICROS;
        boolean sharp = peer.most - peer.least <= SMALL_MICROS;
        chosenBySkews &= Math.min(Math.abs(own - offset), peer.distanceTo(offset)) <= SMALL_MICROS;
        if (ownSkew != theirSkew && unexplained <= LARGE_MICROS && unexplained < Math.abs(expected - own)) {
            offset = ownSkew < theirSkew ? own : Math.clamp(expected, peer.least, peer.most);
            chosenBySkews = sharp;
        } else if (!chosenBySkews) {
            long logged = loggedMicros.getAsLong() - nowNanos / 1000;
            long nearer = Math.abs(own - logged) <= Math.abs(peer.least - logged) ? own : peer.least;
            offset = far ? nearer : Math.max(own, peer.least);
        }
        laterGuess = far ? Math.max(offset, Math.max(own, peer.least)) : offset;
        // A guess is made again at each answer, and so would follow a clock that moves from now on.
        boolean settled = !far && sharp && Math.min(unexplained, peer.distanceTo(own)) <= SMALL_MICROS;
        footing = settled ? Footing.AGREED : Footing.GUESSED;
    }

    private void moveTo(long wanted, long nowNanos) {
        long step = Math.abs(wanted - offset);
        if (footing == Footing.AGREED && step > SMALL_MICROS) {
            doubtedSince = doubtedSince == NEVER ? nowNanos : doubtedSince;
            if ((nowNanos - doubtedSince) / 1000 < Math.min(step, LONGEST_DOUBT_MICROS)) {
                return;
            }
            platform.note("the venue's time moves " + describe(wanted - offset) + ", as the members' clocks have");
        }
        offset = wanted;
        footing = Footing.AGREED;
        doubtedSince = NEVER;
    }

    private void noteIfWrong(long own, long nowNanos) {
        if (nowNanos - notedAt < NOTE_GAP_NANOS) {
            return;
        }
        if (doubtMicros() > 0 && nowNanos > READING_LASTS_NANOS) {
            notedAt = nowNanos;
            platform.note(
                    "two members' clocks differ, and the third is away, so orders that a deadline between the two bears on are refused;"
                            + " set the clocks, or start the third member");
        } else if (Math.abs(own - offset) > LARGE_MICROS) {
            notedAt = nowNanos;
            platform.note("this host's clock has moved " + describe(own - offset)
                    + ", and the venue's time is not following it; check the funds hosts' clocks");
        }
    }

    private static long middle(long first, long second, long third) {
        return Math.clamp(first, Math.min(second, third), Math.max(second, third));
    }

    private static String describe(long micros) {
        return Math.abs(micros) / 1000 + " ms " + (micros > 0 ? "ahead" : "back");
    }
}
