package kestrel.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.Closure;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A session with the venue, which reconnects, resends and resumes by itself.
 *
 * <p>It belongs to its platform's thread, where its listener runs and its futures complete. Call {@link #step} every
 * turn, after offering requests, which leave together in that step, or within 300 µs above 90,000 a second.
 * {@link ClientGroup} drives many clients on one thread, and {@link BlockingClient} brings a thread of its own. A future that
 * fails does so with a {@link ClientException} as the cause.
 */
public final class Client extends ClientCalls implements Agent {
    private final Platform platform;
    private final ReportListener listener;
    private final Accounts accounts;
    private final int window;

    private final int copyCost;
    private final boolean shared;
    private final boolean namesPairs;
    private final Runnable wake;
    private final Dialer gateway;
    private final Listings listings;
    private final Calls calls;
    private final Syncs syncs;
    private final ReportValve valve;
    private final Reporter reporter;
    private final GapSweep sweep;
    private final Timers timers;
    private final Supplier<Checkpoint> checkpoints = this::checkpoint;
    private final long session;

    /** Until then, a gateway that lacks a partition of the checkpoint's may only have yet to hear of it. */
    private final long lagEndsNanos;

    private final Attachments partitions;
    private final List<Attachment> attachments;
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>(1);
    private final PartitionOutages outages;
    private final RequestBatcher gathering = new RequestBatcher();
    private final Encoder out = new Encoder();
    private final CompletableFuture<Markets> whenReady = new CompletableFuture<>();
    private ReportCursor cursor = new ReportCursor(0);
    private @Nullable Markets markets;
    private @Nullable Proxy proxy;
    private @Nullable PauseWatch pauseWatch;
    private @Nullable Consumer<RuntimeException> bugs;
    private boolean subscribed;
    private boolean ready;
    private boolean midFrame;
    private boolean workDue;
    private @Nullable ClientException failure;

    public Client(Platform platform, ClientOptions options, ReportListener listener) {
        this(platform, options, listener, new Listings(), new SharedGateways(), () -> {});
    }

    Client(
            Platform platform,
            ClientOptions options,
            ReportListener listener,
            Listings listings,
            SharedGateways gateways,
            Runnable wake) {
        this.listings = listings;
        this.platform = platform;
        this.listener = listener;
        this.wake = wake;
        lagEndsNanos = platform.nanos() + options.callTimeoutNanos;
        accounts = options.accounts;
        window = options.window;

        copyCost = options.copyCost;
        shared = options.shared;
        namesPairs = options.namesPairs;
        partitions = new Attachments(platform, options);
        attachments = partitions.all;
        outages = new PartitionOutages(attachments);
        gateway = new Dialer(platform, options, listings, gateways, new Inbox());
        calls = new Calls(platform, gateway, options, partition -> !ready || partitions.mayCall(partition), this::wake);
        syncs = new Syncs(gateway);
        valve = new ReportValve(gateway);
        reporter = new Reporter(listener, accounts, options, this::fateOfFirst, this::whileMidFrame, this::onPhase);
        sweep = new GapSweep(attachments, this::sync, this::whileMidFrame, reporter);

        if (options.checkpoint == null) {
            session = options.session.orElseGet(platform.random()::nextLong);
            cursor = options.from == null ? cursor : options.from.copy();
        } else {
            Checkpoint.Contents saved = options.checkpoint.open(partitions::newAttachment);
            session = saved.session();
            cursor = saved.cursor();
            attachments.addAll(saved.attachments());
            unsent.addAll(saved.unsent());
            if (saved.sweepIsDue()) {
                sweep.schedule();
            }
        }
        timers = new Timers(
                calls,
                account -> markets().listing().partitionOf(account),
                whenReady,
                sessionOfCalls(),
                !options.pacesTimers,
                this::wake);
    }

    /** Whether requests can be offered. Once true it stays so, through reconnects, until the client stops. */
    public boolean isReady() {
        return ready;
    }

    /** Completes when the client is first ready. It keeps trying for as long as no gateway turns it down. */
    public CompletableFuture<Markets> whenReady() {
        return whenReady.copy();
    }

    /** The latest listing. There is one once the client is ready, and before its first report. */
    public Markets markets() {
        if (markets == null) {
            throw new IllegalStateException("the client has not logged on yet: " + describe());
        }
        return markets;
    }

    /** As {@link #markets}, once it lists every pair that funds has now. A gateway that was paused may lag until then. */
    public CompletableFuture<Markets> latestMarkets() {
        // Funds sends a gateway each listing ahead of later answers, which may overtake it there by one turn.
        return query(queries -> queries.roundTrip(gateway.lacksPartition())
                        .thenCompose(_ -> queries.roundTrip(gateway.lacksPartition())))
                .thenApply(_ -> markets());
    }

    /**
     * Copies a request, to be sent until it has an answer. The tag comes back with that answer and with its events.
     *
     * @return false, having done nothing, if the client is not ready, if its window is full, while it attaches to a new partition
     *     that has the account, or for a new order while the account's first {@link #cancelOnDisconnect} is under way. For a partition
     *     that is away, the last two end in a refusal after half a second
     */
    public boolean offer(Request request, long tag) {
        return offer(request, tag, request.resent);
    }

    boolean offer(Request request, long tag, boolean isCopy) {
        if (request.action == Action.REMOVE) {
            throw new IllegalArgumentException("only the venue makes removals");
        }
        if (!ready || outstanding() >= window) {
            return false;
        }
        Listing listing = markets().listing();
        Attachment attachment = attachments.get(listing.partitionOf(request.account));
        boolean away = attachment.isLate() || outages.refuses(attachment, request);
        // A partition that was added while the client ran takes requests once its attach has succeeded.
        if (!away && (!attachment.isStarted() || timers.holdsBack(request))) {
            return false;
        }
        Window open = attachment.window;
        if (TermsCheck.hasBadMaxSpend(request) && !request.market) {
            // The wire has no place for it, so funds would never see it.
            unsent.add(Unsent.copyOf(request, tag, Reason.BAD_AMOUNT));
        } else if (away) {
            unsent.add(Unsent.copyOf(request, tag, Reason.SHARD_RECOVERING));
        } else if (!open.add(request, tag)) {
            return false;
        } else {
            if (namesPairs) {
                open.last().withReadByName();
            }
            if (proxy != null) {
                proxy.onNumbered(attachment.fence(), request, isCopy);
            }
        }
        wake();
        return true;
    }

    /** For the venue's own APIs, which refuse what {@link #offer} does not take. */
    public Reason whyNotTaken(Request request) {
        return ready
                        && !attachments
                                .get(markets().listing().partitionOf(request.account))
                                .isStarted()
                ? Reason.SHARD_RECOVERING
                : Reason.OVERLOADED;
    }

    /** Requests that wait for an answer or, if the client gets their account's reports, for a first matching event. */
    public int outstanding() {
        return unsent.size() + partitions.openRequests();
    }

    /** Visits the requests that {@link #outstanding} counts, other than those that the client is about to refuse. */
    public void forEachOutstanding(Consumer<Request> action) {
        attachments.forEach(attachment -> attachment.window.openSlots().forEach(slot -> action.accept(slot.request)));
    }

    /**
     * Has funds cancel all the account's orders unless this is called again, with the same key and timer name, within the
     * timeout. Zero stops the timer. The result is whether it has run without a break, so false on a renewal means that it has fired.
     */
    public CompletableFuture<Boolean> cancelAfter(long account, long timerName, Duration timeout) {
        return timers.set(account, timerName, timeout, false, platform.nanos());
    }

    /** As {@link #cancelAfter}, and the client keeps the timer running until it stops or the timer is set again. */
    public CompletableFuture<Boolean> cancelOnDisconnect(long account, long timerName, Duration grace) {
        return timers.set(account, timerName, grace, true, platform.nanos());
    }

    /** For the venue's own APIs, whose firms keep track of generations themselves. See {@link AccountCall.Timer}. */
    public CompletableFuture<AccountReply.TimerState> timer(
            AccountCall.Timer.Step step, long account, long timerName, long generation, long timeoutMillis) {
        long askedNanos = platform.nanos();
        return whenReady.thenCompose(_ -> timers.pass(step, account, timerName, generation, timeoutMillis, askedNanos));
    }

    /** Needs an operator's key. {@code progress} hears how many rows are decided so far. */
    public CompletableFuture<TransferBatch.Result> transfer(TransferBatch batch, LongConsumer progress) {
        return whenReady.thenCompose(
                _ -> new TransferSender(calls, () -> markets().listing(), batch, sessionOfCalls(), progress).start());
    }

    /**
     * Completes once the listener has had every event caused by the requests that funds has answered so far, to this
     * client or to any other, and every notice and reversal so far.
     */
    public CompletableFuture<Void> sync() {
        return query(queries -> queries.progress(this::isNeededForSync))
                .thenCompose(progress ->
                        syncs.await(Stream.concat(progress.appliedStamps().stream(), Stream.of(progress.laneStamp()))
                                .toList()));
    }

    /** While one may be away, it does without the partitions that have none of its accounts. */
    private boolean isNeededForSync(int partition) {
        return !gateway.isImpaired() || accounts.mayBeIn(partition, markets().listing());
    }

    /** Completes once the listener has had each shard's events up to its stamp, such as another client's cursor has. Zero waits for none. */
    public CompletableFuture<Void> syncTo(List<Long> stamps) {
        return failure == null ? syncs.await(stamps) : CompletableFuture.failedFuture(failure);
    }

    /**
     * The state after exactly the reports told so far, for {@link ClientOptions#resume}.
     *
     * @throws IllegalStateException inside {@link ReportListener#onReport}, where the cursor may lie between reports
     */
    public Checkpoint checkpoint() {
        if (midFrame) {
            throw new IllegalStateException(
                    "a checkpoint cannot be taken inside onReport or onNotice; take it in onCheckpoint");
        }
        return Checkpoint.of(new Checkpoint.Contents(session, cursor, attachments, sweep.isDue(), unsent));
    }

    /** A copy, for {@link ClientOptions#from}. Inside {@link ReportListener#onReport} it lies before that report's frame. */
    public ReportCursor cursor() {
        return cursor.copy();
    }

    public long session() {
        return session;
    }

    /** What a ready client's requests carry as their {@link Request#session} in the shard logs, for each partition. */
    public List<Integer> shortSessions() {
        return attachments.stream().map(Attachment::shortSession).toList();
    }

    /** For the venue's own APIs: one of the key's session stores, to be read and then perhaps taken over. */
    public CompletableFuture<RemoteSessionStore> openSessionStore(int partition, long name, long pass) {
        long writer = platform.random().nextLong();
        return whenReady.thenCompose(_ -> RemoteSessionStore.open(calls, partition, name, writer, pass));
    }

    /**
     * For the venue's own APIs: holds the reports and the cursor back, or lets them go on from there. Answers and calls go on
     * meanwhile. Not for use inside {@link ReportListener#onReport}.
     */
    public void holdReports(boolean held) {
        valve.set(held);
    }

    /** For the venue's own APIs: lets a ready client carry the appends of a session store that another client has taken over. */
    public SessionStoreCarrier carry(RemoteSessionStore sessionStore) {
        RemoteSessionStore own = sessionStore.through(calls);
        SessionStoreCondition condition = own.newCondition();
        attachments.get(own.partition()).dependOn(condition);
        return new SessionStoreCarrier(this, own, condition);
    }

    /**
     * For the venue's own APIs, before the first step. {@code ask} sends the firm a question with this number, behind all the
     * reports told so far.
     */
    public Proxy actFor(LongConsumer ask) {
        proxy = new Proxy(this, platform, partitions, timers, ask);
        return proxy;
    }

    /** For the venue's own APIs, before the first step. News of a pair then waits, briefly, until {@link #stateOf} can tell its state. */
    public void watchPauses() {
        // Any partition can answer, and one may be away before the gateway has said so.
        pauseWatch = accounts.isEmpty()
                ? null
                : new PauseWatch(() -> markets().listing().hasBreakers(), () -> query(queries -> queries.pauses(true)));
    }

    /** For the venue's own APIs: the state to tell with a notice's terms, which is an auction during a breaker's pause. */
    public PairState stateOf(Pair pair) {
        return pauseWatch == null ? pair.state() : pauseWatch.stateOf(pair);
    }

    /** For the venue's own APIs: whether a funds partition that the client waits for is away, while others answer. */
    public boolean isAway(int partition) {
        return partition < attachments.size() && outages.isAway(attachments.get(partition));
    }

    /** For the venue's own APIs: the limit that the key has reached, if every gateway has turned the client away, and one for that. */
    public @Nullable String crowding() {
        return gateway.crowding();
    }

    public long reconnects() {
        return gateway.reconnects();
    }

    /** The longest time so far from losing or leaving a gateway until the next had taken its subscription. */
    public long longestOutageNanos() {
        return gateway.longestOutageNanos();
    }

    /** Where the client is connected, or why it is not. */
    public String describe() {
        return failure == null ? gateway.describe() : String.valueOf(failure.getMessage());
    }

    /** Why the client has stopped, if it has. */
    public @Nullable ClientException failure() {
        return failure;
    }

    /** Stops, without telling the listener. The session stays, so a checkpoint can resume it; orders stay too. */
    public void close() {
        if (gathering.isHolding()) {
            attachments.forEach(attachment -> attachment.sendRequests(gateway, out));
        }
        stop(new ClientException("closed", "the client was closed"));
    }

    /** As {@link #close}, and lets funds forget the session at once if nothing is outstanding. */
    public void endSession() {
        if (ready && outstanding() == 0) {
            attachments.forEach(attachment -> attachment.sendClose(gateway, out));
        }
        close();
    }

    @Override
    public long step(long nowNanos) {
        long outageDue = outages.step(nowNanos, gateway.isImpaired(), timers);
        if (failure == null
                && !ready
                && subscribed
                && partitions.areStarted(outages, markets().listing())) {
            ready = true;
            partitions.onReady();
            whenReady.complete(markets());
        }
        if (ready) {
            refuseUnsent();
            partitions.vouchForLate();
            if (pauseWatch != null && pauseWatch.step(nowNanos)) {
                valve.fetchSkipped();
            }
        }
        if (proxy != null && failure == null) {
            proxy.step();
        }
        sweep.step(nowNanos);
        workDue = ready && !unsent.isEmpty();
        long renewalDue = failure == null ? timers.step(nowNanos) : IDLE;
        boolean waiting = calls.isWaiting() || syncs.isWaiting();
        // A call must not overtake a request that was offered before it.
        boolean holding =
                gathering.review(gateway.isConnected() ? attachments : List.of(), calls.isWaiting(), nowNanos);
        for (int partition = 0; partition < attachments.size(); partition++) {
            Attachment attachment = attachments.get(partition);
            if (gateway.isConnected() && attachment.flush(nowNanos, holding, gateway, timers, out)) {
                calls.resend(partition);
            }
            waiting |= attachment.isWaiting();
        }
        long due = Math.min(Math.min(renewalDue, outageDue), calls.step(nowNanos, out));
        if (failure != null) {
            return IDLE;
        }
        due = Math.min(due, gateway.step(nowNanos, waiting));
        return workDue ? nowNanos : holding ? Math.min(due, gathering.dueNanos()) : due;
    }

    boolean isRanked() {
        return markets != null && partitions.areRanked(outages, markets.listing());
    }

    /** Whether requests wait for others, and so need a step exactly when it is due. */
    boolean isGathering() {
        return gathering.isHolding();
    }

    void wake() {
        workDue = true;
        wake.run();
    }

    /** For the venue's own APIs: whether the gateway says that a funds partition is out of its reach. */
    @Override
    public boolean lacksPartition() {
        return gateway.lacksPartition();
    }

    @Override
    long newOperationId() {
        return platform.random().nextLong();
    }

    private long sessionOfCalls() {
        return shared ? 0 : session;
    }

    @Override
    <T> CompletableFuture<T> query(Function<Queries, CompletableFuture<T>> query) {
        return whenReady.thenCompose(
                _ -> query.apply(new Queries(calls, () -> markets().listing())));
    }

    /**
     * For the venue's own APIs: as {@link #fateOfRepeat}, for an earlier copy of this request. It cannot wait for the client to be ready,
     * since a resumed client is ready only once such requests are answered.
     */
    public CompletableFuture<Fate> fateOfFirst(Request repeated) {
        return new Queries(calls, () -> markets().listing()).fateOfFirst(repeated);
    }

    private void onPhase(Notice.PhaseChanged notice) {
        if (pauseWatch != null) {
            pauseWatch.onPhase(notice.change());
        }
        listener.onNotice(notice);
    }

    private void whileMidFrame(Runnable reporting) {
        if (failure == null) {
            midFrame = true;
            reporting.run();
            midFrame = false;
        }
    }

    private void refuseUnsent() {
        for (int left = unsent.size(); left > 0 && !unsent.isEmpty(); left--) {
            Unsent refused = unsent.removeFirst();
            reporter.deny(refused.request(), refused.tag(), refused.reason());
        }
    }

    private boolean stop(ClientException cause) {
        if (failure != null) {
            return false;
        }
        failure = cause;
        ready = false;
        gateway.close();
        whenReady.completeExceptionally(cause);
        calls.fail(cause);
        syncs.fail(cause);
        return true;
    }

    /** For the venue's own APIs: about how much memory the session's requests take. */
    public long heldBytes() {
        return partitions.heldBytes();
    }

    /** From now on, what it or its listener throws stops this client, and not its thread. */
    void contain(Consumer<RuntimeException> onBug) {
        bugs = onBug;
    }

    /** Nothing more is told of its requests, since its state can no longer be trusted. */
    void onBug(RuntimeException bug) {
        if (bugs == null) {
            throw bug;
        }
        bugs.accept(bug);
        ClientException cause =
                new ClientException(ClientException.INTERNAL, "the gateway failed to serve the session");
        try {
            if (stop(cause)) {
                listener.onFailure(cause);
            }
        } catch (RuntimeException again) {
            bugs.accept(again);
        }
    }

    /** What the gateway sends. */
    private final class Inbox implements Dialer.Owner {
        @Override
        public void onBug(RuntimeException bug) {
            Client.this.onBug(bug);
        }

        @Override
        public void wake() {
            Client.this.wake();
        }

        @Override
        public long history() {
            return cursor.history();
        }

        @Override
        public Listing listing() {
            return markets().listing();
        }

        @Override
        public boolean onListing(Listing listing) {
            if (listing.partitions() < attachments.size() && platform.nanos() < lagEndsNanos) {
                return false;
            }
            if (attachments.isEmpty()) {
                cursor = cursor.shards() == 0 ? new ReportCursor(listing.shards()) : cursor;
            }
            if (cursor.history() == History.UNKNOWN) {
                cursor.inHistory(listing.history());
            } else if (cursor.history() != listing.history()) {
                onFailure(
                        new ClientException(Words.of(Closure.HISTORY_ENDED), History.ended(cursor.history(), listing)));
            }
            partitions.addFor(listing, session);
            if (cursor.shards() != listing.shards() || attachments.size() != listing.partitions()) {
                onFailure(new ClientException("session_expired", "the session belongs to another venue"));
            }
            markets = listings.marketsOf(listing);
            return true;
        }

        @Override
        public void onConnected() {
            valve.onConnected();
            gateway.send(new ClientMessage.Subscribe(accounts, cursor, true, copyCost));
            attachments.forEach(Attachment::attachAgain);
            syncs.sendFirst();
        }

        @Override
        public void onFunds(int partition, Decoder message) {
            Attachment attachment = partitions.named(partition);
            outages.onHeard(partition);
            if (AnswerRun.isNext(message)) {
                attachment.onAnswers();
                calls.onAnswers(partition);
                midFrame = true;
                if (reporter.onAnswers(attachment.window, message)) {
                    sweep.schedule();
                }
                midFrame = false;
                offerCheckpoint();
                return;
            }
            Reply reply = Reply.read(message);
            if (reply instanceof Reply.Attached attached) {
                onAttached(attachment, attached);
            } else if (reply instanceof Reply.Fenced fenced) {
                attachment.onFenced(fenced, proxy);
                timers.onFenced(partition);
            } else {
                calls.onReply(reply);
            }
        }

        @Override
        public void onReports(Decoder frame) {
            if (!valve.admits()) {
                return;
            }
            midFrame = true;
            reporter.onReports(frame, cursor, attachments, markets().listing());
            midFrame = false;
            tellCursor();
        }

        @Override
        public void onMessage(GatewayMessage message) {
            if (pauseWatch != null && pauseWatch.holds(message)) {
                valve.skip();
            }
            switch (message) {
                case GatewayMessage.Status(int _, int _, ReportCursor reached)
                when reached.shards() == cursor.shards() -> {
                    subscribed = true;
                    for (int shard = 0; valve.isWhole() && shard <= cursor.transferLane(); shard++) {
                        cursor.advance(shard, reached);
                    }
                    // Also after skipped frames, or the connection that fetches them would start the notices anew.
                    cursor.startLaneIfUnset(reached);
                    tellCursor();
                }
                // The listing with a new partition may come just after news of its leader.
                case GatewayMessage.Reattach(int partition)
                when partition < attachments.size() ->
                    attachments.get(partition).attachAgain();
                case GatewayMessage.Synced(long id) when valve.isWhole() -> syncs.onSynced(id);
                case GatewayMessage.Gap(int shard, long afterStamp, long toStamp)
                when valve.admits() -> onGap(new Gap(shard, Stamp.micros(afterStamp), Stamp.micros(toStamp)));
                case GatewayMessage.Missed missed
                when valve.admits() -> {
                    whileMidFrame(() -> reporter.onMissed(missed, cursor));
                    tellCursor();
                }
                case GatewayMessage.Notices notices
                when valve.admits() -> {
                    whileMidFrame(() -> reporter.onNotices(notices, cursor));
                    tellCursor();
                }
                default -> {}
            }
        }

        @Override
        public void onFailure(ClientException cause) {
            if (stop(cause)) {
                refuseUnsent();
                attachments.forEach(attachment -> reporter.abandon(attachment.window));
                listener.onFailure(cause);
            }
        }

        private void tellCursor() {
            listener.onCursor(cursor);
            offerCheckpoint();
        }

        private void offerCheckpoint() {
            if (failure == null) {
                listener.onCheckpoint(checkpoints);
            }
        }

        private void onGap(Gap gap) {
            if (pauseWatch != null) {
                pauseWatch.onGap();
            }
            if (listener.onGap(gap)) {
                sweep.schedule();
            } else {
                onFailure(new ClientException(
                        "cursor_expired",
                        "the log of shard " + gap.shard() + " is trimmed, and this client is "
                                + (platform.wallMicros() - gap.fromMicros()) / 1000
                                + " ms behind in it; the ledger has only its fills"));
            }
        }

        private void onAttached(Attachment attachment, Reply.Attached reply) {
            try {
                attachment.onAttached(reply);
            } catch (ClientException e) {
                onFailure(e);
            }
        }
    }
}
