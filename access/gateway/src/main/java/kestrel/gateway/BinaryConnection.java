package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.Closure;
import kestrel.protocol.client.Frames;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.MissedFill;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.client.ReportWriter;
import org.jspecify.annotations.Nullable;

/** One client's connection in the binary protocol. Whatever goes wrong with it closes it, and nothing else. */
final class BinaryConnection implements Connection.Listener, Caller, ReportSink {
    static final long CONGESTED_BYTES = 256 << 10;

    private static final int MAX_SPARE_FRAME_BYTES = 1 << 20;
    /** With its place in the index. */
    private static final int SLICE_BYTES = 256;

    private static final int UNTOLD = -1;
    private static final ReportCursor NO_CURSOR = new ReportCursor(0);

    private record LoggedOn(Services services, Key key) {}

    /** What one entry's reports are written with. Connections share them, so that they stay in the processor's cache. */
    record ReportFrame(ReportWriter writer, Encoder bytes) {}

    private final BinaryApi api;
    private final NoticeQueue notices = new NoticeQueue();
    /** Frames of reports that wait for their key's turn. */
    private List<byte[]> held = List.of();

    private long heldBytes;
    private @Nullable Connection connection;
    private MemoryBudget.@Nullable Holder holder;
    private MemoryBudget.@Nullable Meter meter;
    private @Nullable LoggedOn loggedOn;
    private Forwarder.@Nullable Route route;
    private @Nullable Subscription subscription;
    private @Nullable ReportFrame frame;
    /** Its slot in {@link DeferredAnswers}. */
    private int deferredAnswer = DeferredAnswers.NONE;
    /** When it last had an answer deferred, until a report follows. */
    private long deferredNanos = DeferredAnswers.NEVER;
    /** What the meter was last told, and the part of that which is not unsent frames. */
    private long countedBytes;

    private long keptBytes;
    /** A sync that is over but for notices that wait. */
    private GatewayMessage.@Nullable Synced synced;

    private boolean turningAway;
    private boolean isInUse;
    private boolean followsAccounts;

    private int copyCost = 1;
    private int toldImpairment;
    /** The listing has changed. It goes ahead of the next frame, or in a later turn. */
    private boolean owesListing;

    private long heardSweep;
    private Accounts followed = Accounts.none();

    BinaryConnection(BinaryApi api) {
        this.api = api;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        heardSweep = api.sweeps;
        // Those that have not logged on take no place, or they could keep everyone out. The budget bounds them.
        if (api.isLeaving) {
            closeForStop();
        } else if (api.shares.isFull()) {
            close(Closure.TOO_MANY_CONNECTIONS, "the gateway holds " + api.limits.connections() + " connections");
        } else {
            api.add(this);
            holder = api.memory.open(() -> api.evicted.add(this));
            meter = holder.newMeter();
            opened.meterFrames(holder.newMeter());
        }
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
        if (turningAway || api.isDeaf) {
            return;
        }
        heardSweep = api.sweeps;
        Decoder in = api.in.wrap(bytes, offset, length);
        try {
            int type = in.u8();
            if (loggedOn == null || route == null) {
                logOn(type == Frames.FUNDS ? null : ClientMessage.read(type, in));
            } else if (type != Frames.FUNDS) {
                onMessage(loggedOn, ClientMessage.read(type, in));
            } else {
                use();
                if (!route.forward(in.count(), in)) {
                    close(Closure.NOT_READY, "the link to funds is full");
                }
            }
        } catch (MalformedException e) {
            close(Closure.MALFORMED, String.valueOf(e.getMessage()));
        } catch (RuntimeException bug) {
            api.bugs.note(bug);
            close(Closure.NOT_READY, "the gateway failed to handle a frame");
        }
    }

    @Override
    public void onClose(String cause) {
        release();
    }

    @Override
    public void onFunds(int partition, Decoder message) {
        int headerBytes = Frames.startFunds(partition, api.out).size();
        api.out.raw(message);
        if (mayDeferAnswer()) {
            deferredAnswer = api.deferredAnswers.tryDefer(this, api.out, headerBytes);
            if (deferredAnswer != DeferredAnswers.NONE) {
                deferredNanos = api.deferredAnswers.sinceNanos(deferredAnswer);
                return;
            }
        }
        send(api.out);
        sendNews();
    }

    @Override
    public void onReattach(int partition) {
        send(new GatewayMessage.Reattach(partition));
    }

    @Override
    public void onCutOff() {
        close(Closure.NOT_READY, "funds is short of disk, and has no room to queue this key's requests");
    }

    @Override
    public void onBackPressure(boolean paused) {
        if (connection != null) {
            connection.pauseReading(paused);
            heardSweep = api.sweeps;
            var _ = paused ? api.paused.add(this) : api.paused.remove(this);
        }
    }

    @Override
    public ReportWriter startEntry(int shard, long positionAfter, int chainAfter, long stamp) {
        frame = api.spareFrames.isEmpty() ? new ReportFrame(new ReportWriter(), new Encoder()) : api.spareFrames.pop();
        frame.writer.start(shard, positionAfter, chainAfter, stamp, frame.bytes);
        return frame.writer;
    }

    @Override
    public void endEntry() {
        if (deferredNanos != DeferredAnswers.NEVER) {
            api.deferredAnswers.onReport(deferredNanos);
            deferredNanos = DeferredAnswers.NEVER;
        }
        send(finishEntry());
        sendNews();
        dropEntry();
    }

    @Override
    public void holdEntry() {
        sendOwedListing();
        byte[] bytes = finishEntry().toArray();
        dropEntry();
        if (admit(bytes.length)) {
            held = held.isEmpty() ? new ArrayList<>() : held;
            held.add(bytes);
            heldBytes += bytes.length;
        }
    }

    @Override
    public void sendHeld() {
        sendDeferredAnswer();
        if (heldBytes == 0) {
            return;
        }
        for (int i = 0; i < held.size() && connection != null; i++) {
            connection.send(held.get(i), 0, held.get(i).length);
        }
        held = List.of();
        heldBytes = 0;
    }

    @Override
    public void dropEntry() {
        ReportFrame full = Objects.requireNonNull(frame);
        frame = null;
        if (full.bytes.size() <= MAX_SPARE_FRAME_BYTES) {
            api.spareFrames.push(full);
        }
    }

    @Override
    public int copyCost() {
        return copyCost;
    }

    /** Only the sessions of the FIX and web APIs say that their copies cost more. */
    boolean isApiSession() {
        return copyCost > 1;
    }

    @Override
    public boolean isCongested() {
        return unsentBytes() > CONGESTED_BYTES;
    }

    @Override
    public void onStarted() {
        sendStatus();
    }

    @Override
    public void onExpired(int shard) {
        close(Closure.CURSOR_EXPIRED, "the log of shard " + shard + " does not hold the cursor's position");
    }

    @Override
    public void onAheadOfLog(int shard) {
        close(
                Closure.HISTORY_ENDED,
                "the cursor is ahead of the log of shard " + shard
                        + ", so its history is over; resend nothing, reconcile, and start afresh");
    }

    @Override
    public void onGap(int shard, long afterStamp, long toStamp) {
        send(new GatewayMessage.Gap(shard, afterStamp, toStamp));
    }

    @Override
    public void onMissed(int shard, long stamp, List<MissedFill> fills) {
        fills.forEach(fill -> requireListed(fill.pair()));
        send(new GatewayMessage.Missed(shard, stamp, fills));
    }

    @Override
    public void onNotices(GatewayMessage.Notices entry, long venueVersion) {
        if (!notices.add(entry, venueVersion)) {
            close(Closure.TOO_SLOW, "too many notices wait for older reports");
        } else if (connection != null) {
            api.holding.add(this);
            sendNotices();
        }
    }

    @Override
    public void onLedgerUnavailable() {
        close(Closure.CURSOR_EXPIRED, "the logs are trimmed and the ledger does not answer; the cursor may work later");
    }

    @Override
    public void onSynced(long id) {
        // A client may leave once it has synced, and a quiet one would otherwise keep the cursor that it came with.
        sendStatus();
        synced = new GatewayMessage.Synced(id);
        sendSynced();
    }

    /** Only where a report is likely to follow, and nothing older waits that the answer would overtake. */
    private boolean mayDeferAnswer() {
        return api.hasCrowd()
                && deferredAnswer == DeferredAnswers.NONE
                && heldBytes == 0
                && !owesListing
                && followsAccounts;
    }

    void sendDeferredAnswer() {
        if (deferredAnswer != DeferredAnswers.NONE) {
            api.deferredAnswers.send(deferredAnswer, connection);
            deferredAnswer = DeferredAnswers.NONE;
        }
    }

    private Encoder finishEntry() {
        ReportFrame written = Objects.requireNonNull(frame);
        requireListed(written.writer.highestPair());
        return written.bytes;
    }

    /** The shards are read apart from the venue. The client resumes, on a gateway that can tell it of the pair first. */
    private void requireListed(int pair) {
        if (pair >= Objects.requireNonNull(api.venue).listing().pairs().size()) {
            close(Closure.NOT_READY, "the gateway has yet to hear of a pair that is trading");
        }
    }

    /** Sends those that the client is ready for. */
    void sendNotices() {
        Venue told = Objects.requireNonNull(api.venue);
        ReportCursor reached = Objects.requireNonNull(subscription).reached();
        for (GatewayMessage.Notices due; (due = notices.poll(told, reached)) != null; ) {
            send(due);
        }
        if (notices.isEmpty()) {
            api.holding.remove(this);
            sendSynced();
        }
        countKept();
    }

    private void sendSynced() {
        if (synced != null && notices.isEmpty()) {
            send(synced);
            synced = null;
        }
    }

    void sendStatus() {
        if (loggedOn != null) {
            toldImpairment = api.impairmentFor(this);
            ReportCursor cursor = subscription == null || subscription.inDoubt || subscription.isStarting
                    ? NO_CURSOR
                    : notices.told(subscription.reached());
            send(new GatewayMessage.Status(toldImpairment, api.paceMillis(), cursor));
        }
    }

    /** Most changes leave the listing alone, and sending it to thousands at once would stall the gateway. */
    void onVenueChanged(boolean listingChanged) {
        if (loggedOn == null) {
            return;
        }
        if (!loggedOn.services.isCurrent(loggedOn.key)) {
            close(Closure.KEY_CHANGED, "the key was changed or revoked");
        } else if (listingChanged) {
            owesListing = true;
        }
    }

    void closeForStop() {
        close(Closure.NOT_READY, "the gateway is stopping");
    }

    void closeForMemory() {
        if (unsentBytes() > 0) {
            close(Closure.TOO_SLOW, "the key's connections leave more unread than the gateway has memory for");
        } else {
            close(
                    Closure.TOO_MANY_CONNECTIONS,
                    "the gateway is short of memory, and connections like this one hold most");
        }
    }

    /** Returns whether it is still open. */
    boolean sweep() {
        if (connection == null) {
            return false;
        }
        count(unsentBytes());
        if (loggedOn == null && api.hasPassed(api.limits.logonTimeout(), heardSweep)) {
            close(Closure.TIMED_OUT, "no logon came");
        } else if (api.hasPassed(api.limits.idleTimeout(), heardSweep) && !api.paused.contains(this)) {
            close(Closure.TIMED_OUT, "no ping came");
        }
        return connection != null;
    }

    /** A client that hears nothing else will ping. Telling thousands at once would stall the gateway. */
    void sendNews() {
        if (loggedOn != null && connection != null) {
            sendOwedListing();
            if (toldImpairment != api.impairmentFor(this)) {
                sendStatus();
            }
        }
    }

    void oweStatus() {
        toldImpairment = UNTOLD;
    }

    private void sendOwedListing() {
        if (owesListing) {
            owesListing = false;
            send(api.fullWelcome());
        }
    }

    private void use() {
        if (!isInUse && connection != null) {
            isInUse = true;
            api.inUse++;
        }
    }

    private void logOn(@Nullable ClientMessage first) {
        if (!(first instanceof ClientMessage.Logon logon)) {
            close(Closure.BAD_KEY, "the first frame must be a logon, with a key");
            return;
        }
        if (logon.version() != Frames.VERSION) {
            close(
                    Closure.UNSUPPORTED_VERSION,
                    "this client speaks version %d of the protocol, and the venue version %d; upgrade the %s"
                            .formatted(
                                    logon.version(),
                                    Frames.VERSION,
                                    logon.version() < Frames.VERSION ? "client" : "venue"));
            return;
        }
        Services services = api.services;
        if (services == null) {
            close(
                    Closure.NOT_READY,
                    api.standsBy
                            ? "this site is a standby, and serves nobody until it is promoted"
                            : "the gateway has not reached funds and the shards yet");
            return;
        }
        if (api.isLeaving) {
            closeForStop();
            return;
        }
        if (!services.lease.isHeldNow()) {
            close(Closure.NOT_READY, "the gateway is out of touch with funds");
            return;
        }
        Key key = services.authenticate(logon.keyId(), logon.secret());
        // Before the key is judged: a restore revokes most keys, and their holders need this news more.
        if (logon.history() != History.UNKNOWN
                && logon.history() != services.venue().listing().history()) {
            turningAway = true;
            services.freshness.confirm(
                    fresh -> turnAway(logon.history(), fresh, services.venue().listing()));
        } else if (key == null) {
            turningAway = true;
            services.freshness.confirm(fresh -> {
                if (fresh && services.authenticate(logon.keyId(), logon.secret()) == null) {
                    close(Closure.BAD_KEY, "the key is unknown or the secret is wrong");
                } else {
                    close(Closure.NOT_READY, "the gateway may not have had the latest keys");
                }
            });
        } else if (connection != null
                && !(Objects.requireNonNull(holder).tryAdmit(key.id(), api.memory.connectionBytes())
                        && api.shares.tryTake(key.id()))) {
            close(Closure.TOO_MANY_CONNECTIONS, "the key has its share of the gateway's connections");
        } else if (connection != null) {
            connection.limitFrames(Frames.MAX_CLIENT_BYTES);
            loggedOn = new LoggedOn(services, key);
            route = services.forwarder.open(key, this);
            if (services.dedicatedPartition != GatewayMessage.Dedicated.NONE) {
                send(new GatewayMessage.Dedicated(
                        services.dedicatedPartition,
                        services.venue().listing().partitions(),
                        key.firstAccount(),
                        key.lastAccount()));
            }
            welcome(services.venue(), logon.knownVenue());
        }
    }

    private void turnAway(long history, boolean fresh, Listing listing) {
        if (fresh && history != listing.history()) {
            close(Closure.HISTORY_ENDED, History.ended(history, listing));
        } else {
            close(Closure.NOT_READY, "the gateway may not have heard of the latest history");
        }
    }

    private void welcome(Venue venue, long knownVersion) {
        if (knownVersion >= venue.version()) {
            send(new GatewayMessage.Welcome(api.impairment, venue.version(), null));
        } else {
            send(api.fullWelcome());
        }
    }

    private void onMessage(LoggedOn user, ClientMessage message) {
        switch (message) {
            case ClientMessage.Ping _ -> sendStatus();
            case ClientMessage.Subscribe(Accounts accounts, ReportCursor cursor, boolean withNotices, int cost)
            when subscription == null -> {
                use();
                copyCost = cost;
                subscribe(user, accounts.within(user.key.firstAccount(), user.key.lastAccount()), cursor, withNotices);
            }
            case ClientMessage.Sync(long id, List<Long> stamps)
            when subscription != null -> user.services.reports.sync(subscription, id, stamps);
            default -> throw new MalformedException("log on once, then subscribe once, and only then sync");
        }
    }

    private void subscribe(LoggedOn user, Accounts accounts, ReportCursor cursor, boolean withNotices) {
        if (!SliceShares.canFit(accounts)) {
            throw new MalformedException(SliceShares.RULE);
        }
        if (!api.slices.tryTake(user.key.id(), accounts)) {
            close(Closure.TOO_MANY_CONNECTIONS, SliceShares.RULE);
            return;
        }
        followed = accounts;
        followsAccounts = !accounts.isEmpty();
        countKept();
        subscription = user.services.reports.subscribe(user.key, accounts, cursor, withNotices, this);
        if (connection == null) {
            user.services.reports.close(subscription);
        } else if (!subscription.accounts.isEmpty()) {
            user.services.reports.horizon.check(subscription, caller -> user.services.forwarder.open(user.key, caller));
        }
        sendStatus();
    }

    private void send(GatewayMessage message) {
        message.write(api.out.clear());
        send(api.out);
    }

    private void send(Encoder bytes) {
        sendOwedListing();
        if (admit(bytes.size())) {
            sendHeld();
            Objects.requireNonNull(connection).send(bytes.array(), 0, bytes.size());
        }
    }

    /** Closes the connection if it has no room for so much more. Returns whether it is open. */
    private boolean admit(int bytes) {
        long backlog = unsentBytes();
        if (backlog > api.limits.backlogBytes()) {
            close(Closure.TOO_SLOW, "the client has not read " + backlog + " bytes");
        } else if (!count(backlog + bytes)) {
            closeForMemory();
        }
        return connection != null;
    }

    private long unsentBytes() {
        return connection == null ? 0 : connection.unsentBytes() + heldBytes;
    }

    private void countKept() {
        keptBytes = notices.heldBytes() + (long) SLICE_BYTES * followed.slices().size();
        count(unsentBytes());
    }

    /** Returns false if the budget has evicted this connection. Buffers are about twice what they hold. */
    private boolean count(long unsentBytes) {
        long beforeBytes = countedBytes;
        countedBytes = 2 * unsentBytes + keptBytes;
        // In a crowd the meter is a miss of the cache, and it counts nothing of so little.
        return Math.max(beforeBytes, countedBytes) <= MemoryBudget.UNMETERED_BYTES
                || meter == null
                || meter.set(countedBytes);
    }

    private void close(Closure closure, String detail) {
        if (connection != null) {
            sendDeferredAnswer();
            new GatewayMessage.Closing(closure, detail).write(api.out.clear());
            connection.send(api.out.array(), 0, api.out.size());
            connection.close();
            release();
        }
    }

    private void release() {
        if (connection != null && loggedOn != null) {
            api.shares.release(loggedOn.key.id());
            if (!followed.isEmpty()) {
                api.slices.release(loggedOn.key.id(), followed);
            }
        }
        connection = null;
        api.remove(this);
        api.inUse -= isInUse ? 1 : 0;
        isInUse = false;
        if (holder != null) {
            holder.close();
        }

        if (loggedOn != null && route != null) {
            route.close();
            if (subscription != null) {
                loggedOn.services.reports.close(subscription);
            }
        }
    }
}
