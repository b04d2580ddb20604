package kestrel.bench.api;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import kestrel.bench.api.OpenRequests.Open;
import kestrel.client.Markets;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Framer;
import kestrel.fix.wire.Kestrel;
import kestrel.fix.wire.Wire;
import kestrel.pipeline.spec.Endpoints;
import kestrel.platform.Address;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Balance;
import org.jspecify.annotations.Nullable;

/** A FIX initiator that fails over as a stock one does: to the next address, with its sequence numbers intact. */
final class FixClient implements ApiClient {
    private static final long REDIAL_MILLIS = 20;
    private static final int CONNECT_WATCHES = 20;
    private static final int LOGON_WATCHES = 200;
    private static final long HEARTBEAT_SECONDS = 30;
    /** The gateway starts on a burst while the rest is written. */
    private static final int BYTES_PER_WRITE = 8 << 10;

    private final ApiEndpoints entrance;
    private final ClientContext seat;
    private final List<Address> addresses;
    private final String name;
    private final Wire wire = new Wire();
    private final OpenRequests requests;
    private final ClOrdIds ids;
    private final FixReports reports;
    private final CompletableFuture<Boolean> whenReady = new CompletableFuture<>();
    private final Map<String, CompletableFuture<Boolean>> syncs = new LinkedHashMap<>();
    private final SilenceWatch silence = new SilenceWatch();
    private final Future<?> ticker;

    /** Gives the values of {@link #received}. */
    private final IntFunction<@Nullable CharSequence> valueOf = this::valueOf;

    private final Runnable flush = this::flush;
    private @Nullable Fields received;
    private @Nullable Channel channel;
    private @Nullable ByteBuf batch;
    private String state = "connecting";
    private boolean loggedOn;
    private boolean askedForGap;
    private int logonWatches;
    private long dials;
    private long logons;
    private long nextOut = 1;
    private long nextIn = 1;
    private long lostNanos;
    private long longestOutageNanos;

    FixClient(ApiEndpoints entrance, ClientContext seat) {
        this.entrance = entrance;
        this.seat = seat;
        addresses = entrance.addresses(Endpoints::fix);
        name = "bench-" + seat.number();
        requests = new OpenRequests(seat.listener(), _ -> {});
        ids = entrance.newFixSession();
        reports = new FixReports(entrance.markets, ids, requests::tell);
        ticker = seat.loop()
                .netty()
                .scheduleWithFixedDelay(this::watch, 0, SilenceWatch.WATCH_MILLIS, TimeUnit.MILLISECONDS);
        dialIn(0);
    }

    @Override
    public CompletableFuture<?> whenReady() {
        return whenReady;
    }

    @Override
    public boolean offer(Request request, long tag) {
        Open open = whenReady.isDone() ? requests.add(request, tag) : null;
        if (open == null) {
            return false;
        }
        if (request.action == Action.NEW) {
            ids.onPlaced(request.clientOrderId);
        }
        open.seq = nextOut++;
        open.sentMillis = System.currentTimeMillis();
        if (loggedOn) {
            write(open, false);
        }
        return true;
    }

    /** FIX has no message for this. */
    @Override
    public CompletableFuture<List<Balance>> balances(long account) {
        return seat.reader().get().balances(account);
    }

    @Override
    public CompletableFuture<?> sync() {
        String id = Kestrel.SYNC_PREFIX + nextOut + "-" + syncs.size();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        syncs.put(id, done);
        if (loggedOn) {
            testRequest(id);
        }
        return done;
    }

    @Override
    public boolean isWaiting() {
        return !loggedOn || !requests.isEmpty() || !syncs.isEmpty();
    }

    @Override
    public long reconnects() {
        return Math.max(0, logons - 1);
    }

    @Override
    public long longestOutageNanos() {
        return longestOutageNanos;
    }

    @Override
    public String describe() {
        return "FIX session " + name + ": " + state;
    }

    @Override
    public void endSession() {
        ticker.cancel(false);
        if (loggedOn) {
            send(begin(FIX44MsgTypes.Logout, nextOut++));
            flush();
        }
        hangUp();
    }

    @Override
    public void moveSession() {
        if (loggedOn) {
            hangUp();
        }
    }

    private void dial() {
        if (ticker.isCancelled()) {
            return;
        }
        Address address = addresses.get((int) ((seat.gateway() + dials++) % addresses.size()));
        silence.follow(entrance.pulseOf(address));
        logonWatches = 0;
        Channel dialled = entrance.dial(seat, address, new Handler()).channel();
        channel = dialled;
        var _ = dialled.closeFuture().addListener(_ -> {
            if (dialled.equals(channel)) {
                hangUp();
            }
        });
    }

    private void dialIn(long millis) {
        var _ = seat.loop().netty().schedule(this::dial, millis, TimeUnit.MILLISECONDS);
    }

    private void watch() {
        if (loggedOn) {
            switch (silence.watch(true, System.nanoTime())) {
                case PROBE -> testRequest("probe");
                case LEAVE -> hangUp();
                case WAIT -> {}
            }
        } else if (channel != null && ++logonWatches > (channel.isActive() ? LOGON_WATCHES : CONNECT_WATCHES)) {
            hangUp();
        }
    }

    /** Goes on to the next gateway, unless the session has ended. */
    private void hangUp() {
        Channel last = channel;
        if (last == null) {
            return;
        }
        channel = null;
        var _ = last.close();
        lostNanos = loggedOn ? System.nanoTime() : lostNanos;
        dialIn(loggedOn ? 0 : REDIAL_MILLIS);
        loggedOn = false;
        flush();
    }

    private void logOn() {
        if (!whenReady.isDone()) {
            nextOut = 1;
        }
        askedForGap = false;
        Accounts.Slice slice = seat.accounts();
        begin(FIX44MsgTypes.Logon, nextOut++)
                .put(FIX44Tags.EncryptMethod, 0L)
                .put(FIX44Tags.HeartBtInt, HEARTBEAT_SECONDS);
        wire.put(FIX44Tags.ResetSeqNumFlag, whenReady.isDone() ? 'N' : 'Y');
        wire.put(FIX44Tags.Username, entrance.key.id()).put(FIX44Tags.Password, entrance.key.secret());
        send(wire.put(
                Kestrel.ACCOUNTS, slice.first() + "-" + slice.last() + "%" + slice.modulus() + "=" + slice.residue()));
    }

    private void onMessage(Fields message) {
        long seq = message.number(FIX44Tags.MsgSeqNum, 1, Long.MAX_VALUE);
        char type = message.type();
        if (type == FIX44MsgTypes.Logon) {
            loggedOn = true;
            if (logons++ > 0) {
                longestOutageNanos = Math.max(longestOutageNanos, System.nanoTime() - lostNanos);
            }
            state = "logged on";
            whenReady.complete(true);
            syncs.keySet().forEach(this::testRequest);
        } else if (type == FIX44MsgTypes.ResendRequest) {
            resend(message.number(FIX44Tags.BeginSeqNo, 1, nextOut));
        } else if (type == FIX44MsgTypes.Logout) {
            onLogout(message.text(FIX44Tags.Text, ""));
        }
        if (seq == nextIn) {
            nextIn++;
            askedForGap = false;
            onExpected(message, type);
        } else if (seq > nextIn && !askedForGap && loggedOn) {
            askedForGap = true;
            send(begin(FIX44MsgTypes.ResendRequest, nextOut++)
                    .put(FIX44Tags.BeginSeqNo, nextIn)
                    .put(FIX44Tags.EndSeqNo, 0L));
        } else if (seq < nextIn && !message.flag(FIX44Tags.PossDupFlag)) {
            throw new IllegalStateException(name + " expected message " + nextIn + ", and got " + seq);
        }
    }

    private @Nullable CharSequence valueOf(int tag) {
        return received != null && received.has(tag) ? received.value(tag) : null;
    }

    private void onExpected(Fields message, char type) {
        received = message;
        switch (type) {
            case FIX44MsgTypes.ExecutionReport, FIX44MsgTypes.OrderCancelReject -> reports.read(type, valueOf);
            case FIX44MsgTypes.SequenceReset -> nextIn = message.number(FIX44Tags.NewSeqNo, nextIn, Long.MAX_VALUE);
            case FIX44MsgTypes.TestRequest ->
                send(begin(FIX44MsgTypes.Heartbeat, nextOut++)
                        .put(FIX44Tags.TestReqID, message.text(FIX44Tags.TestReqID)));
            case FIX44MsgTypes.Heartbeat -> {
                CompletableFuture<Boolean> sync = syncs.remove(message.text(FIX44Tags.TestReqID, ""));
                if (sync != null) {
                    sync.complete(true);
                }
            }
            case FIX44MsgTypes.BusinessMessageReject -> reports.readDenialOf(changeThatIsDenied(message), valueOf);
            case FIX44MsgTypes.Reject -> throw unexpected(message);
            default -> {}
        }
    }

    /** Only a cancel or replace may be answered so, when its order's status cannot be had. */
    private Request changeThatIsDenied(Fields reject) {
        long seq = reject.number(FIX44Tags.RefSeqNum, 0, Long.MAX_VALUE);
        return requests.unanswered()
                .filter(sent -> sent.seq == seq && sent.request.action != Action.NEW)
                .findFirst()
                .orElseThrow(() -> unexpected(reject))
                .request;
    }

    private IllegalStateException unexpected(Fields reject) {
        return new IllegalStateException(name + " got a reject: " + reject.text(FIX44Tags.Text, ""));
    }

    private void onLogout(String why) {
        state = "logged out: " + why;
        if (Stream.of("too_slow", "timed_out", "not_ready").noneMatch(why::startsWith)) {
            throw new IllegalStateException(describe());
        }
        hangUp();
    }

    private void resend(long first) {
        long next = first;
        for (Open sent : requests.unanswered().toList()) {
            if (sent.seq >= next) {
                fillGap(next, sent.seq);
                write(sent, true);
                next = sent.seq + 1;
            }
        }
        fillGap(next, nextOut);
        // The gap fills have taken the place of these.
        syncs.keySet().forEach(this::testRequest);
        if (askedForGap) {
            send(begin(FIX44MsgTypes.ResendRequest, nextOut++)
                    .put(FIX44Tags.BeginSeqNo, nextIn)
                    .put(FIX44Tags.EndSeqNo, 0L));
        }
    }

    private void fillGap(long from, long to) {
        if (from < to) {
            begin(FIX44MsgTypes.SequenceReset, from).put(FIX44Tags.PossDupFlag, 'Y');
            send(wire.put(FIX44Tags.GapFillFlag, 'Y').put(FIX44Tags.NewSeqNo, to));
        }
    }

    private void write(Open sent, boolean again) {
        Request request = sent.request;
        Markets markets = entrance.markets;
        String type = FixTerms.typeOf(request);
        wire.begin(name, Kestrel.TRADING_COMP_ID, type, sent.seq, again ? System.currentTimeMillis() : sent.sentMillis);
        if (again) {
            wire.put(FIX44Tags.PossDupFlag, 'Y').putTime(FIX44Tags.OrigSendingTime, sent.sentMillis);
        }
        wire.put(FIX44Tags.Account, request.account)
                .put(FIX44Tags.ClOrdID, ids.name(request.clientOrderId, request.order()));
        wire.put(FIX44Tags.Symbol, markets.pair(request.pair).name()).putTime(FIX44Tags.TransactTime, sent.sentMillis);
        if (request.action != Action.NEW && ids.isOwn(request.target)) {
            wire.put(FIX44Tags.OrigClOrdID, ids.name(request.target, request.target));
        } else if (request.action != Action.NEW) {
            wire.put(FIX44Tags.OrderID, request.target);
        }
        send(FixTerms.put(request, markets, wire));
    }

    private void testRequest(String id) {
        send(begin(FIX44MsgTypes.TestRequest, nextOut++).put(FIX44Tags.TestReqID, id));
    }

    private Wire begin(char type, long seq) {
        return wire.begin(name, Kestrel.TRADING_COMP_ID, String.valueOf(type), seq, System.currentTimeMillis());
    }

    private void send(Wire message) {
        if (batch == null) {
            batch = requireNonNull(channel).alloc().ioBuffer(4096);
            seat.endOfTurn().execute(flush);
        }
        message.end(batch);
        if (batch.readableBytes() >= BYTES_PER_WRITE) {
            flush();
        }
    }

    private void flush() {
        if (batch != null && channel != null) {
            var _ = channel.writeAndFlush(batch);
        } else if (batch != null) {
            batch.release();
        }
        batch = null;
    }

    private final class Handler extends ChannelInboundHandlerAdapter {
        private final Framer framer = new Framer();

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.executor().submit(() -> {
                if (context.channel().equals(channel)) {
                    logOn();
                }
            });
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            framer.add((ByteBuf) bytes);
            ((ByteBuf) bytes).release();
            if (context.channel().equals(channel)) {
                silence.onHeard(System.nanoTime());
            }
            try {
                for (ByteBuffer frame; context.channel().equals(channel) && (frame = framer.next()) != null; ) {
                    onMessage(requireNonNull(wire.parse(frame), "the gateway sent a garbled message"));
                }
            } catch (RuntimeException e) {
                seat.fail(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            state = cause.toString();
            var _ = context.close();
        }
    }
}
