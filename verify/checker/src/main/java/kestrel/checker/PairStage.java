package kestrel.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import kestrel.checker.accounts.BalanceRead;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Sink;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The first of the checker's two stages, for some of the pairs. It decodes a {@link Recorder}'s records and replays
 * each pair's requests on the checker's own book. What that does to balances, and the answers that depend on them, go
 * on to the second stage, which is divided by account.
 */
final class PairStage implements Sink {
    private static final Action[] ACTIONS = Action.values();
    private static final Side[] SIDES = Side.values();
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();
    private static final QuoteOutcome[] QUOTE_OUTCOMES = QuoteOutcome.values();
    private static final Phase[] PHASES = Phase.values();
    private static final Removal[] REMOVALS = Removal.values();
    private static final Rejection[] REJECTIONS = Rejection.values();

    /** A read or a batch of transfers that has started. */
    private record Span(long startTick, LongArrayList rows) {}

    private final Workspace workspace;
    private final Int2ObjectHashMap<Pair> pairs = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<PairRequests> desks = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<Span> spans = new Long2ObjectHashMap<>();
    private long cut;

    PairStage(List<Pair> listed, Violations violations, Sink[] accountStages, int piece) {
        workspace = new Workspace(violations, accountStages, piece);
        for (Pair pair : listed) {
            if (pairs.put(pair.id(), pair) != null) {
                throw new IllegalArgumentException("pair " + pair.id() + " is listed twice");
            }
        }
    }

    /**
     * Takes note that every record published while the clock was below {@code tick} has been accepted, and returns the
     * tick below which the account stages have everything. A record that a descheduled recorder publishes late counts as
     * made at the cut, which is true enough: what it records has not left yet, or arrived earlier still.
     */
    long cutAt(long tick) {
        cut = tick;
        return workspace.horizon(tick);
    }

    @Override
    public void accept(long[] words, int at) {
        workspace.setNow(Math.max(cut, words[at + Header.TICK]));
        long header = words[at];
        long account = words[at + Header.ACCOUNT];
        long id = words[at + 3];
        switch (Header.kind(header)) {
            case Header.SENT -> desk(Header.pair(header)).sent(request(words, at));
            case Header.REFUSED -> {
                PairRequests desk = desk(Header.pair(header));
                switch (Header.firstCode(header)) {
                    case Header.STOPS_TIMER -> desk.pulls.timerStopped(account);
                    case Header.TRIGGERS -> desk.triggered(account, id, words[at + 4], words[at + 5]);
                    case Header.LAPSES_TIMER -> desk.timerLapsed(account);
                    case Header.ASKS_FOR_PHASE -> desk.phases.operatorAsked(PHASES[Header.secondCode(header)], id);
                    case Header.CHANGES_PHASE -> desk.phaseChanged(id, step(words, at), words[at + 8]);
                    case Header.ENDS_QUOTE ->
                        desk.quoted(
                                ladderEvent(Event.Kind.QUOTED, words, at),
                                QUOTE_OUTCOMES[Header.secondCode(header)],
                                words[at + 7],
                                words[at + 8]);
                    case Header.PULLS_LADDER ->
                        desk.removed(ladderEvent(Event.Kind.PULLED, words, at), REMOVALS[Header.secondCode(header)]);
                    case Header.GIVES_TERMS ->
                        desk.gaveTerms(
                                account,
                                id,
                                new OrderTerms(
                                        Header.secondCode(header) == 0 ? null : rates(words, at), words[at + 6]));
                    case Header.SETS_ACCOUNT ->
                        follow(
                                workspace.accountTerms.ofAccount(account),
                                header,
                                new AccountTerms.Membership(words[at + 4], words[at + 5]));
                    case Header.SETS_CLASS -> follow(workspace.accountTerms.ofClass(id), header, rates(words, at));
                    case Header.ENDS_LISTING -> ending(desk, (int) id, words[at + 4], words[at + 5]);
                    case Header.LIMITS_VALUE -> workspace.valueLimits.sent(account, desk.pair, workspace.now());
                    default -> desk.turnedDown(account, id, null, 0);
                }
            }
            case Header.REJECTED ->
                desk(Header.pair(header)).turnedDown(account, id, REJECTIONS[Header.firstCode(header)], words[at + 4]);
            case Header.ACCEPTED -> desk(Header.pair(header)).accepted(account, id, words[at + 4], words[at + 5]);
            case Header.RESTING, Header.FILL -> desk(Header.pair(header)).reported(event(words, at));
            case Header.DONE -> {
                if (Header.secondCode(header) == 0) {
                    desk(Header.pair(header)).reported(event(words, at));
                } else {
                    desk(Header.pair(header)).removed(event(words, at), REMOVALS[Header.secondCode(header) - 1]);
                }
            }
            case Header.FUNDED -> workspace.forward(words, at);
            case Header.SPAN_STARTED -> {
                spans.put(id, new Span(workspace.now(), new LongArrayList()));
                workspace.hold(workspace.now());
            }
            default -> continueSpan(words, at);
        }
    }

    void finish() {
        for (PairRequests desk : desks()) {
            desk.finish();
            if (desk.requestsRun > 0) {
                workspace.collectFees(desk.pair.baseAsset(), desk.lineage.baseFees);
                workspace.collectFees(desk.pair.quoteAsset(), desk.lineage.quoteFees);
            }
        }
    }

    Collection<PairRequests> desks() {
        return desks.values().stream().distinct().toList();
    }

    ValueLimits valueLimits() {
        return workspace.valueLimits;
    }

    private static Rates rates(long[] words, int at) {
        return new Rates(words[at + 4], words[at + 5]);
    }

    private <T> void follow(Timeline<T> setting, long header, T value) {
        if (Header.secondCode(header) == 0) {
            setting.asked(value, workspace.now());
        } else {
            setting.confirmed(workspace.now());
        }
    }

    private void ending(PairRequests desk, int nextId, long basePerLot, long quotePerTickLot) {
        desk.ending(nextId == 0 ? null : desk.named.pair.relisted(nextId, basePerLot, quotePerTickLot));
        if (nextId != 0) {
            desks.put(nextId, desk);
        }
    }

    private PairRequests desk(int id) {
        PairRequests desk = desks.get(id);
        if (desk == null) {
            Pair pair = pairs.get(id);
            desk = new PairRequests(
                    pair == null ? new Pair(id & Pair.MAX_ID, 0, 1, 1, 1, 0, 0, 0) : pair, pair != null, workspace);
            desks.put(id, desk);
        }
        return desk.under(id);
    }

    private Request request(long[] words, int at) {
        Request request = workspace.requests.take();
        request.action = ACTIONS[Header.firstCode(words[at])];
        request.side = SIDES[Header.secondCode(words[at])];
        request.account = words[at + Header.ACCOUNT];
        request.id = words[at + 3];
        request.price = words[at + 4];
        request.quantity = words[at + 5];
        request.target = request.action.amends() ? words[at + 6] : 0;
        request.maxSpend = request.action.amends() ? 0 : words[at + 6];
        request.once = Header.optional(words, at, Header.OPTIONS) != 0;
        request.isMarkedByApi = Header.optional(words, at, Header.OPTIONS) > 1;
        request.isRetry = Header.optional(words, at, Header.OPTIONS) < 0;
        request.selfTrade = SELF_TRADES[(int) Header.optional(words, at, Header.OPTIONS + 1)];
        request.expiresAt = Header.optional(words, at, Header.OPTIONS + 2);
        request.validUntil = Header.optional(words, at, Header.OPTIONS + 3);
        request.sentMicros = Header.optional(words, at, Header.OPTIONS + 4);
        request.stopPrice = request.action == Action.QUOTE ? 0 : Header.optional(words, at, Header.STOP_PRICE);
        request.trail = request.action == Action.QUOTE ? 0 : Header.optional(words, at, Header.TRAIL);
        request.trailBps = request.action == Action.QUOTE ? 0 : Header.optional(words, at, Header.TRAIL + 1);
        request.displayLots = request.action == Action.QUOTE ? 0 : Header.optional(words, at, Header.DISPLAY);
        boolean hasOcoTerms = request.action != Action.QUOTE && Header.length(words[at]) == Header.OCO + 2;
        request.isOco = hasOcoTerms && request.action != Action.REPLACE;
        request.stopLimitPrice = hasOcoTerms ? words[at + Header.OCO] : 0;
        request.ocoMaxSpend = hasOcoTerms ? words[at + Header.OCO + 1] : 0;
        if (request.action == Action.QUOTE) {
            readQuote(request, words, at);
        } else if (request.action == Action.PROTECT) {
            request.windowMicros = words[at + 6];
            request.byValue = request.price != 0;
        }
        return request;
    }

    private static void readQuote(Request request, long[] words, int at) {
        List<Level> levels = new ArrayList<>();
        for (int word = Header.LEVELS; word < Header.length(words[at]); word += 2) {
            levels.add(new Level(word < words[at + 5] ? Side.BUY : Side.SELL, words[at + word], words[at + word + 1]));
        }
        boolean hasOrderOptions = request.expiresAt != 0 || request.selfTrade != SelfTrade.CANCEL_TAKER;
        request.quote = new Quote(words[at + 4], levels, request.validUntil, hasOrderOptions);
        // Unlike an order, a stale quote is accepted.
        request.validUntil = 0;
    }

    private Event ladderEvent(Event.Kind kind, long[] words, int at) {
        Event event = workspace.events.take();
        event.reset(kind, words[at + Header.ACCOUNT], words[at + 3], words[at + 4], workspace.now());
        event.micros = words[at + 5];
        event.venueMicros = words[at + 6];
        return event;
    }

    private static PhaseStep step(long[] words, int at) {
        return new PhaseStep(
                PHASES[Header.secondCode(words[at])], words[at + 4], words[at + 5], words[at + 6], words[at + 7]);
    }

    private Event event(long[] words, int at) {
        long header = words[at];
        Event event = workspace.events.take();
        event.reset(Event.Kind.DONE, words[at + Header.ACCOUNT], words[at + 3], words[at + 4], workspace.now());
        event.level = Header.optional(words, at, Header.LEVEL);
        if (Header.kind(header) == Header.DONE) {
            event.outcome = OUTCOMES[Header.firstCode(header)];
            event.micros = words[at + 5];
            event.venueMicros = Header.optional(words, at, 6);
            return event;
        }
        event.terms(SIDES[Header.firstCode(header)], words[at + 5], words[at + 6]);
        if (Header.kind(header) == Header.RESTING) {
            event.kind = Event.Kind.RESTING;
            event.venueMicros = words[at + 7];
            event.stopPrice = Header.optional(words, at, 8);
            return event;
        }
        boolean maker = Header.secondCode(header) == Liquidity.MAKER.ordinal();
        event.kind = maker ? Event.Kind.MAKER_FILL : Event.Kind.TAKER_FILL;
        event.venueMicros = words[at + 9];
        event.rebate = Header.optional(words, at, Header.REBATE);
        return event.trade(words[at + 7], words[at + 8]);
    }

    private void continueSpan(long[] words, int at) {
        long account = words[at + Header.ACCOUNT];
        long token = words[at + 3];
        Span span = spans.get(token);
        if (span == null) {
            throw new IllegalArgumentException("token " + token + " has ended, or is another history's");
        }
        long now = workspace.now();
        switch (Header.kind(words[at])) {
            case Header.TRANSFER ->
                workspace.emit(workspace
                        .effect
                        .reset(account, span.startTick, now, now)
                        .transfer((int) words[at + 4], words[at + 5]));
            case Header.READ_ROW -> {
                for (int word = 0; word < BalanceRead.ROW_WORDS; word++) {
                    span.rows.addLong(words[at + 4 + word]);
                }
            }
            case Header.READ -> {
                long[] read = new long[BalanceRead.FIRST_ROW + span.rows.size()];
                read[0] = Header.of(Header.READ, read.length, 0, Header.firstCode(words[at]), 0);
                read[Header.TICK] = span.startTick;
                read[Header.ACCOUNT] = account;
                read[3] = now;
                System.arraycopy(span.rows.toLongArray(), 0, read, BalanceRead.FIRST_ROW, span.rows.size());
                workspace.forward(read, 0);
            }
            default -> {
                spans.remove(token);
                workspace.release(span.startTick);
            }
        }
    }

    /** Call it first, if the ticks are microseconds. */
    void useMicroseconds() {
        workspace.spanBits = 10;
    }

    void allowOldRules() {
        workspace.mayHaveOldRules = true;
    }
}
