package kestrel.client;

import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.platform.Backoff;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.client.Frames;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/**
 * A client session's state with one funds partition: it attaches the session there, sends its numbered requests, and
 * after a failover attaches again and resends those that have no answer.
 *
 * <p>Silence is no reason to resend. Requests that are slow to be answered are waiting in a queue, and copies would lengthen it.
 */
final class Attachment {
    /** Gateways say when messages may have been lost, so a probe is only a safety net. */
    private static final long FIRST_PROBE_NANOS = 3_000_000_000L;

    private static final Backoff LATER_PROBES = new Backoff(2 * FIRST_PROBE_NANOS, 8 * FIRST_PROBE_NANOS);

    /** Puts a restarted client above whatever attaches its earlier run made after the checkpoint. */
    private static final long RESTART_EPOCH_GAP = 1_000_000;

    /** How far it is with a partition that was away when the client became ready. */
    private enum Late {
        NO,
        UNATTACHED,
        UNCONFIRMED
    }

    private static final long UNRANKED = -1;

    final Window window;

    private final int partition;
    private final long session;
    private final boolean inOrder;
    private final RandomGenerator random;
    private final RequestRun run = new RequestRun();
    private long epoch;
    private long epochGap = RESTART_EPOCH_GAP;
    private boolean known;
    private int shortSession = -1;
    private boolean attachDue = true;
    private boolean attaching;
    private long highestAtStart = -1;
    private boolean started;
    private Late late = Late.NO;
    private long nextToSend = 1;
    private @Nullable Fence fence;
    private boolean mayTakeOver = true;
    private @Nullable SessionStoreCondition condition;
    /** While it is held it only asks for a rank. See {@link ClientOptions#awaitsFirm}. */
    private boolean isHeld;
    /** Zero if the partition's leader gives none. */
    private long rank = UNRANKED;

    private boolean takesRank = true;

    private boolean progressed;
    private long probeNanos;
    /** Since the last attach or answer. */
    private int probes;

    Attachment(int partition, long session, int windowSize, boolean inOrder, long wallMicros, RandomGenerator random) {
        this.random = random;
        this.inOrder = inOrder;
        this.partition = partition;
        this.session = session;
        window = new Window(windowSize);
        epoch = Math.max(0, wallMicros);
    }

    /** Whether new requests may be numbered: any that an earlier run of the session left open have their answers. */
    boolean isStarted() {
        if (!started && late == Late.NO && highestAtStart >= 0 && !window.hasUnanswered()) {
            window.skipTo(highestAtStart + 1);
            started = true;
        }
        return started;
    }

    /** The client's sender may now be replaced by a later one, so an attach that is still to come must not displace that. */
    void onReady() {
        if (!isStarted()) {
            late = Late.UNATTACHED;
            neverTakeOver();
        }
    }

    /**
     * Clocks order the epochs, so a late attach may have displaced a later client all the same. It counts only once the other
     * partitions have shown that the session is still this client's.
     */
    static void vouchForLate(List<Attachment> all) {
        for (int i = 0; i < all.size(); i++) {
            Attachment each = all.get(i);
            if (each.late == Late.UNATTACHED && each.highestAtStart >= 0) {
                each.late = Late.UNCONFIRMED;
                all.stream().filter(other -> other.started).forEach(Attachment::attachAgain);
            } else if (each.late == Late.UNCONFIRMED
                    && all.stream().noneMatch(other -> other.started && (other.attachDue || other.attaching))) {
                each.late = Late.NO;
            }
        }
    }

    boolean isLate() {
        return late != Late.NO;
    }

    boolean isWaiting() {
        return !isRankedAndHeld() && (attachDue || attaching || window.open() > 0);
    }

    void hold() {
        isHeld = true;
    }

    boolean isRankedAndHeld() {
        return isHeld && rank != UNRANKED;
    }

    long rank() {
        return rank;
    }

    /** A rank that comes from now on may be above that of a logon which the firm has made since. */
    void takeNoRank() {
        takesRank = false;
    }

    /** Attaches with its rank. One whose partition was away has none, and takes that of the others, unless that is zero too. */
    void release(long othersRank) {
        isHeld = false;
        attachDue = true;
        if (othersRank != 0) {
            epoch = rank > 0 ? rank : othersRank;
            neverTakeOver();
        }
    }

    int shortSession() {
        return shortSession;
    }

    boolean isOwn(Request accepted) {
        return accepted.session == shortSession;
    }

    void dependOn(SessionStoreCondition sessionStore) {
        condition = sessionStore;
    }

    void attachAgain() {
        attachDue = true;
    }

    void onAnswers() {
        progressed = true;
    }

    /** In a partition that is added while the client has the session, clients keep the rank that they have in its parent. */
    void descendFrom(Attachment parent) {
        if (parent.highestAtStart >= 0 || !parent.mayTakeOver) {
            epoch = parent.epoch;
            mayTakeOver = false;
        }
    }

    /** From now on it gets the session only if its epoch is the highest. */
    void neverTakeOver() {
        mayTakeOver = false;
    }

    @Nullable
    Fence fence() {
        return fence;
    }

    /**
     * A client that acts for itself has now heard. Each attach tells again of a fence that stands. The count of firings only rises
     * until this client sends the lift, so the same count is no news.
     */
    void onFenced(Reply.Fenced fenced, @Nullable Proxy proxy) {
        if (fence != null && fenced.epoch() < fence.told.epoch()) {
            return;
        }
        if (fence != null && fence.told.firings() == fenced.firings()) {
            fence.told = fenced;
            return;
        }
        fence = new Fence(fenced, window, proxy == null ? 0 : proxy.onFenced());
        if (proxy == null) {
            fence.lift();
        }
    }

    /** Throws {@link ClientException} if the session cannot go on. */
    void onAttached(Reply.Attached reply) {
        if (isHeld && rank == UNRANKED && takesRank) {
            rank = reply.rank();
        }
        if (isHeld || reply.epoch() != epoch) {
            return;
        }
        progressed = true;
        switch (reply.status()) {
            case ATTACHED -> {
                attaching = false;
                known = true;
                shortSession = reply.shortSession();
                if (highestAtStart < 0) {
                    highestAtStart = reply.highestNumber();
                }
            }
            case NOT_ATTACHED -> attachDue = true;
            case STALE_EPOCH -> {
                if (highestAtStart >= 0 || !mayTakeOver) {
                    throw new ClientException("session_taken", "another client has taken the session over");
                }
                // A restarted client is meant to take over, even if the earlier run's clock was ahead of its own.
                epochGap *= 2;
                epoch += epochGap;
                attachDue = true;
            }
            case UNKNOWN_SESSION, CLOSED -> {
                if (known) {
                    throw new ClientException("session_expired", "funds no longer knows the session");
                }
                // A probe has found that the session's first attach was lost.
                attachDue = true;
            }
        }
    }

    /** Requests that have a number and have yet to be sent. */
    long unsent() {
        return window.nextNumber() - nextToSend;
    }

    /** Sends what is due, and returns whether that included an attach. While {@code gathering}, new requests are not due. */
    boolean flush(long nowNanos, boolean gathering, Dialer gateway, Timers timers, Encoder out) {
        if (isHeld) {
            askForRank(nowNanos, gateway, out);
            return false;
        }
        boolean attach = attachDue;
        if (attach || progressed || !(attaching || nextToSend > window.answeredUpTo() + 1)) {
            putOffProbe(nowNanos);
        } else if (takesProbe(nowNanos)) {
            // Funds answers an empty run only if it has dropped the session's requests, or never had its attach.
            run.start(session, epoch, window.answeredUpTo(), Frames.startFunds(partition, out));
            gateway.send(out);
        }
        if (attach) {
            attachDue = false;
            attaching = true;
            nextToSend = 1;
            if (condition != null) {
                condition.onAttach();
            }
            new Call.Attach(session, ++epoch, known, inOrder).write(Frames.startFunds(partition, out));
            gateway.send(out);
        }
        window.releaseOptions();
        if (fence != null && fence.isLifted()) {
            passFence(fence, timers.guardIn(partition), gateway, out);
        }
        if (!gathering || attach) {
            sendRequests(gateway, out);
        }
        return attach;
    }

    private void putOffProbe(long nowNanos) {
        progressed = false;
        probes = 0;
        probeNanos = nowNanos + FIRST_PROBE_NANOS;
    }

    /** Whether a probe is due, which the caller must then send. */
    private boolean takesProbe(long nowNanos) {
        boolean isDue = nowNanos > probeNanos;
        if (isDue) {
            probeNanos = nowNanos + LATER_PROBES.pauseNanos(probes++, random);
        }
        return isDue;
    }

    private void askForRank(long nowNanos, Dialer gateway, Encoder out) {
        if (rank == UNRANKED && (attachDue || takesProbe(nowNanos))) {
            if (attachDue) {
                putOffProbe(nowNanos);
            }
            attachDue = false;
            attaching = true;
            Call.Attach.askingForRank(session).write(Frames.startFunds(partition, out));
            gateway.send(out);
        }
    }

    /** Later requests wait behind a fence that is about to be lifted. */
    void sendRequests(Dialer gateway, Encoder out) {
        sendBefore(
                fence == null ? window.nextNumber() : Math.min(window.nextNumber(), fence.liftBefore()), gateway, out);
    }

    /** Funds lets orders through once the fence is lifted, so that waits until the timers which guard them run again. */
    private void passFence(Fence heard, Timers.Guard guard, Dialer gateway, Encoder out) {
        if (heard.told.epoch() != epoch) {
            // Funds tells of a fence that stands before it confirms an attach. Later requests would meet it if they
            // left sooner.
            fence = attaching ? heard : null;
        } else if (guard == Timers.Guard.MISSING) {
            // Cancels must not wait for long. The orders among them are refused.
            heard.lift();
        } else if (guard == Timers.Guard.RUNNING) {
            sendBefore(heard.liftBefore(), gateway, out);
            new Call.LiftFence(session, epoch, heard.told.firings()).write(Frames.startFunds(partition, out));
            gateway.send(out);
            fence = null;
        }
    }

    private void sendBefore(long limit, Dialer gateway, Encoder out) {
        long mark = window.answeredUpTo();
        nextToSend = Math.max(nextToSend, mark + 1);
        while (nextToSend < limit) {
            if (condition != null) {
                condition.send(session, epoch, gateway, out);
            }
            run.start(session, epoch, mark, Frames.startFunds(partition, out));
            long end = Math.min(limit, nextToSend + RequestRun.MAX_REQUESTS);
            for (; nextToSend < end && out.size() < Frames.MAX_CLIENT_BYTES / 2; nextToSend++) {
                Window.Slot slot = window.unanswered(nextToSend);
                if (slot != null) {
                    run.write(slot.request, out);
                }
            }
            gateway.send(out);
        }
    }

    void sendClose(Dialer gateway, Encoder out) {
        new Call.Close(session, epoch).write(Frames.startFunds(partition, out));
        gateway.send(out);
    }

    void write(Encoder out) {
        out.varint(epoch).flag(known).signed(shortSession);
        window.write(out);
    }

    void restore(Decoder in, boolean hasLocks) {
        epoch = Math.max(epoch, in.varint() + RESTART_EPOCH_GAP);
        known = in.flag();
        shortSession = (int) in.signed();
        window.restore(in, hasLocks);
    }
}
