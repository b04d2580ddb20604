package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.protocol.Action;
import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.Trade;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/** Funds and the shards in memory. A buy rests, and a sell fills the pair's oldest buy if there is one. */
final class FakeVenue {
    static final int SHARDS = 3;
    static final int PARTITIONS = 2;
    static final long POOR_ACCOUNT = 13;
    static final Key TRADER = new Key("trader", Key.hash("secret"), Key.Access.TRADE, 1, 1000);
    static final Key OPERATOR = new Key("operator", Key.hash("secret"), Key.Access.OPERATE, 0, Long.MAX_VALUE);

    record Logged(long stamp, Encoder payload, long end) {}

    /** A log whose checksum at each position is made from the position. */
    static final class ShardLog {
        final TreeMap<Long, Logged> entries = new TreeMap<>();
        long end;
        long lastStamp;

        static int chainAt(long position) {
            return (int) position * 31;
        }
    }

    private record SessionId(int partition, long id) {}

    private static final class Session {
        final Map<Long, Optional<Reason>> answers = new HashMap<>();
        int shortId;
        long epoch;
        long highest;
        long forgotten;
        long firings;

        @Nullable
        Object origin;
    }

    final List<ShardLog> logs =
            IntStream.rangeClosed(0, SHARDS).mapToObj(_ -> new ShardLog()).toList();
    final List<Request> accepted = new ArrayList<>();
    final List<Call.Transfers.Row> moved = new ArrayList<>();
    Venue venue = venue(1, List.of(TRADER, OPERATOR));
    int messages;
    int hangups;
    int callsToRefuse;
    /** So many chunks of transfers are taken, and later ones fail with {@link #chunkFailure}. */
    int chunksAllowed = Integer.MAX_VALUE;

    Reason chunkFailure = Reason.FORBIDDEN;
    long lastAllowedAccount = Long.MAX_VALUE;

    final List<AccountCall.Timer> timerCalls = new ArrayList<>();
    boolean timersSilent;
    boolean givesRanks = true;
    private long lastRank;
    int unreadNotes;

    private final Map<SessionId, Session> sessions = new HashMap<>();
    private final Map<Integer, ArrayDeque<Request>> bids = new HashMap<>();
    private final long[] pairSeqs = new long[SHARDS];
    private final long[] tradeSeqs = new long[SHARDS];
    private final long[] nextTransferRow = new long[PARTITIONS];
    private long stamp = Stamp.at(1);

    static Venue venue(long version, List<Key> keys) {
        List<Pair> pairs = IntStream.range(0, SHARDS)
                .mapToObj(id -> new Pair(id, "P" + id, 0, 1, 1, 1, 0, 0, 1000, id))
                .toList();
        List<Asset> assets = List.of(new Asset(0, "BASE", 0), new Asset(1, "QUOTE", 2));
        return new Venue(version, new Listing(PARTITIONS, SHARDS, assets, pairs), keys, new Placement(List.of()));
    }

    /** Partition 2 takes half of partition 0's accounts, among them 2. */
    void split() {
        Map.copyOf(sessions).forEach((id, parent) -> {
            if (id.partition == 0) {
                sessions.computeIfAbsent(new SessionId(PARTITIONS, id.id), _ -> new Session()).epoch = parent.epoch;
            }
        });
        venue = new Venue(venue.version() + 1, venue.listing().withSplit(0), venue.keys(), venue.placement());
    }

    /** As funds does with those that a client has said it has. */
    void forgetAnswers() {
        sessions.values().forEach(session -> session.forgotten = session.highest);
    }

    void evictSessions() {
        sessions.clear();
    }

    /** Fences a session in every partition, as fired timers would. Its client hears when it next attaches. */
    void fence(long session) {
        IntStream.range(0, PARTITIONS)
                .forEach(
                        partition -> Objects.requireNonNull(sessions.get(new SessionId(partition, session))).firings++);
    }

    void trimLogs() {
        logs.forEach(log -> log.entries.clear());
    }

    /** Returns the replies. */
    List<Encoder> onMessage(Object origin, int partition, Decoder in) {
        messages++;
        Envelope envelope = new Envelope();
        envelope.read(in);
        Encoder out = new Encoder().varint(envelope.connection);
        if (RequestRun.isNext(in)) {
            onRun(origin, partition, envelope, in, out);
            return List.of(out);
        }
        Call call = Call.read(in);
        unreadNotes += call instanceof Call.Unread ? 1 : 0;
        if (call instanceof Call.Hangup || call instanceof Call.Unread) {
            hangups++;
            return List.of();
        }
        if (timersSilent && call instanceof AccountCall.Timer) {
            return List.of();
        }
        if (call instanceof Call.LiftFence lift) {
            Objects.requireNonNull(sessions.get(new SessionId(partition, lift.session()))).firings = 0;
            return List.of();
        }
        onCall(origin, partition, call).write(out);
        Session session =
                call instanceof Call.Attach attach ? sessions.get(new SessionId(partition, attach.session())) : null;
        if (session != null && session.firings != 0) {
            Encoder fenced = new Encoder().varint(envelope.connection);
            new Reply.Fenced(session.epoch, session.firings).write(fenced);
            return List.of(fenced, out);
        }
        return List.of(out);
    }

    private Reply onCall(Object origin, int partition, Call call) {
        return switch (call) {
            case Call.Attach attach -> attach(origin, partition, attach);
            case Call.Close(long id, long epoch) -> new Reply.Attached(id, epoch, Reply.Attached.Status.CLOSED, 0, 0);
            case Call.ReadBalances(long id, long account) ->
                callsToRefuse-- > 0 || venue.listing().partitionOf(account) != partition
                        ? new Reply.Failed(id, Reason.RESULTS_PENDING)
                        : new Reply.Balances(id, 0, List.of(new Balance(account, 1, 500, 0, 0)));
            case Call.ListBalances(long id, int page) ->
                new Reply.Balances(id, (page + 1) % 3, List.of(new Balance(partition, page, 1, 0, 0)));
            case Call.ListOrders(long id, int _) -> new Reply.Failed(id, Reason.FORBIDDEN);
            case Call.Transfers chunk -> transfer(partition, chunk);
            case Call.SessionTransfers(long _, Call.Transfers chunk) -> transfer(partition, chunk);
            case AccountCall.ReadFate read ->
                read.account() > lastAllowedAccount
                        ? new Reply.Failed(read.callId(), Reason.FORBIDDEN)
                        : new AccountReply.FateOf(read.callId(), Fate.UNKNOWN);
            case AccountCall.Timer timer -> {
                timerCalls.add(timer);
                boolean starts = timer.step() == AccountCall.Timer.Step.START;
                yield new AccountReply.TimerState(
                        timer.callId(),
                        starts || timer.generation() > 0,
                        timer.generation() + (starts ? 1 : 0),
                        starts || timer.generation() > 0
                                ? AccountReply.TimerState.State.RUNNING
                                : AccountReply.TimerState.State.NONE,
                        AccountCall.Timer.MAX_MILLIS);
            }
            case Call.ReadPlaces(long id) -> new Reply.Places(id, stamp, places());
            case Call.ReadProgress(long id) ->
                new Reply.Progress(
                        id,
                        logs.stream().limit(SHARDS).map(log -> log.lastStamp).toList(),
                        true,
                        logs.getLast().lastStamp);
            default -> throw new IllegalArgumentException("no test makes the call " + call);
        };
    }

    private ReportCursor places() {
        ReportCursor places = new ReportCursor(SHARDS);
        for (int shard = 0; shard < SHARDS; shard++) {
            places.advance(shard, logs.get(shard).end, ShardLog.chainAt(logs.get(shard).end), stamp);
        }
        return places;
    }

    private Reply transfer(int partition, Call.Transfers chunk) {
        if (chunksAllowed-- <= 0) {
            return new Reply.Failed(chunk.callId(), chunkFailure);
        }
        if (chunk.firstRow() > nextTransferRow[partition]) {
            return new Reply.Failed(chunk.callId(), Reason.OVERLOADED);
        }
        List<Reply.Transferred.Failure> failures = new ArrayList<>();
        int repeated = 0;
        long number = chunk.firstRow();
        for (Call.Transfers.Row row : chunk.rows()) {
            if (row.units() < 0) {
                failures.add(new Reply.Transferred.Failure(number, Reason.INSUFFICIENT_FUNDS));
            }
            if (number++ < nextTransferRow[partition]) {
                repeated++;
            } else {
                nextTransferRow[partition] = number;
                moved.add(row);
            }
        }
        return new Reply.Transferred(chunk.callId(), nextTransferRow[partition], repeated, failures);
    }

    private Reply attach(Object origin, int partition, Call.Attach attach) {
        SessionId id = new SessionId(partition, attach.session());
        if (attach.asksForRank() && givesRanks) {
            lastRank = 1000 + Math.max(lastRank, sessions.getOrDefault(id, new Session()).epoch);
            return new Reply.Attached(id.id, 0, Reply.Attached.Status.STALE_EPOCH, 0, 0, lastRank);
        }
        if (attach.resuming() && !sessions.containsKey(id)) {
            return new Reply.Attached(id.id, attach.epoch(), Reply.Attached.Status.UNKNOWN_SESSION, 0, 0);
        }
        Session session = sessions.computeIfAbsent(id, _ -> new Session());
        if (attach.epoch() <= session.epoch) {
            return new Reply.Attached(id.id, attach.epoch(), Reply.Attached.Status.STALE_EPOCH, 0, 0);
        }
        session.shortId = session.shortId == 0 ? sessions.size() : session.shortId;
        session.epoch = attach.epoch();
        session.origin = origin;
        return new Reply.Attached(
                id.id, attach.epoch(), Reply.Attached.Status.ATTACHED, session.shortId, session.highest);
    }

    private void onRun(Object origin, int partition, Envelope envelope, Decoder in, Encoder out) {
        RequestRun run = new RequestRun();
        run.readHeader(in);
        Session session = sessions.get(new SessionId(partition, run.session));
        if (session == null || session.epoch != run.epoch || !origin.equals(session.origin)) {
            var status = session == null ? Reply.Attached.Status.UNKNOWN_SESSION : Reply.Attached.Status.NOT_ATTACHED;
            new Reply.Attached(run.session, run.epoch, status, 0, 0).write(out);
            return;
        }
        AnswerRun answers = new AnswerRun();
        answers.start(run.session, out);
        while (run.next(in)) {
            Request request = run.request;
            if (request.number <= session.forgotten) {
                answers.writeTooOld(request.number, out);
                continue;
            }
            request.session = session.shortId;
            request.locked = request.quantity;
            session.highest = Math.max(session.highest, request.number);
            session.answers
                    .computeIfAbsent(
                            request.number,
                            _ -> session.firings != 0 && !request.cancels()
                                    ? Optional.of(Reason.TIMER_FIRED)
                                    : decide(envelope, request))
                    .ifPresentOrElse(
                            reason -> answers.writeDenied(request.number, reason, out),
                            () -> answers.writeAccepted(request.number, request.locked, out));
        }
    }

    private Optional<Reason> decide(Envelope envelope, Request request) {
        if (!envelope.allows(Key.Access.TRADE, request.account)) {
            return Optional.of(Reason.FORBIDDEN);
        }
        if (request.account == POOR_ACCOUNT) {
            return Optional.of(Reason.INSUFFICIENT_FUNDS);
        }
        // A mass cancel reaches a shard only as the removals that funds makes of it.
        if (request.action != Action.MASS_CANCEL) {
            match(new Request().copyFrom(request));
        }
        return Optional.empty();
    }

    void match(Request request) {
        accepted.add(request);
        Encoder entry = new Encoder();
        ResultWriter results = new ResultWriter().wrap(entry);
        ArrayDeque<Request> book = bids.computeIfAbsent(request.pair, _ -> new ArrayDeque<>());
        if (request.action == Action.REPLACE) {
            request.side = Side.SELL;
        }
        results.request(request, ++pairSeqs[request.pair]);
        if (request.action != Action.NEW) {
            results.done(Subject.REQUEST, request.side, Outcome.TOO_LATE, 0);
        } else if (request.side == Side.BUY) {
            book.add(request);
            results.resting(request.quantity, 0);
        } else if (book.isEmpty()) {
            results.done(Subject.REQUEST, Side.SELL, Outcome.EXPIRED, 0);
        } else {
            Request maker = book.remove();
            Trade trade = new Trade();
            trade.tradeSeq = ++tradeSeqs[request.pair];
            trade.makerAccount = maker.account;
            trade.makerOrder = maker.clientOrderId;
            trade.price = maker.price;
            trade.quantity = maker.quantity;
            trade.makerFee = 1;
            trade.takerFee = 2;
            results.trade(trade);
            results.done(Subject.MAKER, Side.BUY, Outcome.FILLED, 0);
            results.done(Subject.REQUEST, Side.SELL, Outcome.FILLED, 0);
        }
        append(request.pair, entry);
    }

    /** Adds an entry to the transfer lane. */
    void announce(Consumer<SliceWriter> records) {
        Encoder entry = new Encoder();
        records.accept(new SliceWriter(entry));
        append(SHARDS, entry);
    }

    long stamp() {
        return stamp;
    }

    void append(int lane, Encoder entry) {
        ShardLog log = logs.get(lane);
        stamp += Stamp.at(10);
        log.lastStamp = stamp;
        log.entries.put(log.end, new Logged(stamp, entry, log.end + entry.size()));
        log.end += entry.size();
    }
}
