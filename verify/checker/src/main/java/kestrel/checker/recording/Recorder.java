package kestrel.checker.recording;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.checker.Action;
import kestrel.checker.History;
import kestrel.checker.Level;
import kestrel.checker.Liquidity;
import kestrel.checker.OrderTerms;
import kestrel.checker.Outcome;
import kestrel.checker.Phase;
import kestrel.checker.QuoteOutcome;
import kestrel.checker.Rates;
import kestrel.checker.Rejection;
import kestrel.checker.Removal;
import kestrel.checker.SelfTrade;
import kestrel.checker.Side;
import kestrel.checker.TimeInForce;

/**
 * Turns calls into records and routes them to the pair stages.
 *
 * <p>Records carry the tick of a clock that all recorders share. A lower tick means earlier; equal ticks prove nothing,
 * and every check gives the venue the benefit of that doubt. Reads and transfers always move the clock.
 */
public final class Recorder implements History {
    public static final int MAX_RECORD_WORDS = 160;

    private static final int STAGES_TO_SPARE_ONE = 5;

    private final long[] words = new long[MAX_RECORD_WORDS];
    private final Sink[] stages;
    private final AtomicLong clock;
    private final int recordsPerTick;
    private int recordsThisTick;
    private boolean hasOptions;
    private final long[] options = new long[4];
    private long clockMicros;
    private long venueMicros;
    private long nextLevel;
    private long nextStopPrice;
    private boolean nextIsOco;
    private long nextStopLimitPrice;
    private long nextOcoMaxSpend;
    private long nextTrail;
    private long nextTrailBps;
    private long nextDisplayLots;
    private long nextRebate;

    public Recorder(Sink[] stages, AtomicLong clock, int recordsPerTick) {
        this.stages = stages;
        this.clock = clock;
        this.recordsPerTick = recordsPerTick;
    }

    /** A pair cannot be divided, and the first has about a fifth of the traffic. So among five stages or more it has one to itself. */
    public static int stageOf(int route, int stages) {
        if (stages < STAGES_TO_SPARE_ONE) {
            return Math.floorMod(route, stages);
        }
        return route == 0 ? 0 : 1 + Math.floorMod(route - 1, stages - 1);
    }

    @Override
    public void funded(long account, int asset, long units) {
        put(account, asset, units, 0);
        send(account, Header.of(Header.FUNDED, 5, 0, 0, 0));
    }

    @Override
    public long transfersStarted() {
        return startSpan();
    }

    @Override
    public void transferApplied(long token, long account, int asset, long units) {
        put(account, token, asset, units);
        send(token, Header.of(Header.TRANSFER, 6, 0, 0, 0));
    }

    @Override
    public void transfersEnded(long token) {
        endSpan(token);
    }

    @Override
    public void sentLimit(
            long account, long id, int pair, Side side, TimeInForce timeInForce, long price, long quantity) {
        sent(account, id, pair, Action.limit(timeInForce), side, price, quantity, 0);
    }

    @Override
    public void sentMarket(long account, long id, int pair, Side side, long quantity, long maxSpend) {
        sent(account, id, pair, Action.MARKET, side, 0, quantity, maxSpend);
    }

    @Override
    public void nextHasStop(long stopPrice) {
        nextStopPrice = stopPrice;
    }

    @Override
    public void nextIsOco(long stopLimitPrice, long maxSpend) {
        nextIsOco = true;
        nextStopLimitPrice = stopLimitPrice;
        nextOcoMaxSpend = maxSpend;
    }

    @Override
    public void nextTrails(long ticks, long bps) {
        nextTrail = ticks;
        nextTrailBps = bps;
    }

    @Override
    public void nextShows(long lots) {
        nextDisplayLots = lots;
    }

    @Override
    public void triggered(long account, long id, int pair, long pairSeq) {
        put(account, id, pairSeq, venueMicros);
        send(pair, Header.of(Header.REFUSED, 6, pair, Header.TRIGGERS, 0));
    }

    @Override
    public void sentCancel(long account, long id, int pair, long target) {
        sent(account, id, pair, Action.CANCEL, Side.BUY, 0, 0, target);
    }

    @Override
    public void sentReplace(long account, long id, int pair, long target, long price, long quantity) {
        sent(account, id, pair, Action.REPLACE, Side.BUY, price, quantity, target);
    }

    @Override
    public void sentMassCancel(long account, long id, int pair) {
        sent(account, id, pair, Action.MASS_CANCEL, Side.BUY, 0, 0, 0);
    }

    @Override
    public void sentQuote(long account, long id, int pair, long number, List<Level> levels) {
        int asksAt = putLevels(levels, Side.BUY, Header.LEVELS);
        int length = putLevels(levels, Side.SELL, asksAt);
        put(account, id, number, asksAt);
        words[6] = 0;
        putOptions();
        send(pair, Header.of(Header.SENT, length, pair, Action.QUOTE.ordinal(), 0));
    }

    @Override
    public void sentProtect(long account, long id, int pair, long quantity, long windowMicros) {
        sent(account, id, pair, Action.PROTECT, Side.BUY, 0, quantity, windowMicros);
    }

    @Override
    public void sentValueLimit(long account, long id, int pair, long units, long windowMicros) {
        put(account, 0, 0, 0);
        sendToAll(Header.of(Header.REFUSED, 4, pair, Header.LIMITS_VALUE, 0));
        sent(account, id, pair, Action.PROTECT, Side.BUY, 1, units, windowMicros);
    }

    @Override
    public void accountSet(long account, long feeClass, long firm, boolean confirmed) {
        put(account, 0, feeClass, firm);
        sendToAll(Header.of(Header.REFUSED, 6, 0, Header.SETS_ACCOUNT, confirmed ? 1 : 0));
    }

    @Override
    public void feeClassSet(long feeClass, Rates rates, boolean confirmed) {
        put(0, feeClass, rates.maker(), rates.taker());
        sendToAll(Header.of(Header.REFUSED, 6, 0, Header.SETS_CLASS, confirmed ? 1 : 0));
    }

    @Override
    public void hasTerms(long account, int pair, long pairSeq, OrderTerms terms) {
        Rates rates = terms.rates();
        put(account, pairSeq, rates == null ? 0 : rates.maker(), rates == null ? 0 : rates.taker());
        words[6] = terms.firm();
        send(pair, Header.of(Header.REFUSED, 7, pair, Header.GIVES_TERMS, rates == null ? 0 : 1));
    }

    @Override
    public void nextFillHasRebate(long units) {
        nextRebate = units;
    }

    @Override
    public void nextIsOfLevel(Side side, long price) {
        nextLevel = side == Side.BUY ? price : -price;
    }

    @Override
    public void quoted(
            long account, long id, int pair, long pairSeq, QuoteOutcome outcome, long lockedQuote, long lockedBase) {
        put(account, id, pairSeq, clockMicros);
        words[6] = venueMicros;
        words[7] = lockedQuote;
        words[8] = lockedBase;
        send(pair, Header.of(Header.REFUSED, 9, pair, Header.ENDS_QUOTE, outcome.ordinal()));
    }

    @Override
    public void pulled(long account, int pair, long pairSeq, Removal cause) {
        put(account, 0, pairSeq, clockMicros);
        words[6] = venueMicros;
        send(pair, Header.of(Header.REFUSED, 7, pair, Header.PULLS_LADDER, cause.ordinal()));
    }

    @Override
    public void nextHas(boolean once, SelfTrade selfTrade, long expiresAt, long validUntil) {
        hasOptions = true;
        options[0] = once ? 1 : 0;
        options[1] = selfTrade.ordinal();
        options[2] = expiresAt;
        options[3] = validUntil;
    }

    @Override
    public void nextIsRetry() {
        options[0] = -1;
    }

    @Override
    public void nextIsMarkedByApi() {
        options[0] = 2;
    }

    @Override
    public void clockReads(long epochMicros) {
        clockMicros = epochMicros;
    }

    @Override
    public void venueTimeIs(long epochMicros) {
        venueMicros = epochMicros;
    }

    @Override
    public void operatorAsked(int pair, Phase phase, long reference) {
        put(0, reference, 0, 0);
        send(pair, Header.of(Header.REFUSED, 4, pair, Header.ASKS_FOR_PHASE, phase.ordinal()));
    }

    @Override
    public void phaseChanged(int pair, long pairSeq, Phase phase, long price, long volume, long endsAtMicros) {
        put(0, pairSeq, price, volume);
        words[6] = endsAtMicros;
        words[7] = venueMicros;
        words[8] = clockMicros;
        send(pair, Header.of(Header.REFUSED, 9, pair, Header.CHANGES_PHASE, phase.ordinal()));
    }

    @Override
    public void listingEnds(int pair, int nextId, long basePerLot, long quotePerTickLot) {
        put(0, nextId, basePerLot, quotePerTickLot);
        send(pair, Header.of(Header.REFUSED, 6, pair, Header.ENDS_LISTING, 0));
    }

    @Override
    public void timerStarted(long account, int pair) {
        sent(account, 0, pair, Action.TIMER, Side.BUY, 0, 0, 0);
    }

    @Override
    public void timerStopped(long account, int pair) {
        put(account, 0, 0, 0);
        send(pair, Header.of(Header.REFUSED, 4, pair, Header.STOPS_TIMER, 0));
    }

    @Override
    public void timerLapsed(long account, int pair) {
        put(account, 0, 0, 0);
        send(pair, Header.of(Header.REFUSED, 4, pair, Header.LAPSES_TIMER, 0));
    }

    @Override
    public void removed(long account, long id, int pair, long pairSeq, Outcome outcome, Removal cause) {
        put(account, id, pairSeq, clockMicros);
        sendEvent(Header.DONE, 6, pair, outcome.ordinal(), cause.ordinal() + 1);
    }

    @Override
    public void refused(long account, long id, int pair) {
        put(account, id, 0, 0);
        send(pair, Header.of(Header.REFUSED, 4, pair, 0, 0));
    }

    @Override
    public void rejected(long account, long id, int pair, Rejection reason) {
        put(account, id, clockMicros, 0);
        send(pair, Header.of(Header.REJECTED, 5, pair, reason.ordinal(), 0));
    }

    @Override
    public void accepted(long account, long id, int pair, long pairSeq, long locked) {
        put(account, id, pairSeq, locked);
        send(pair, Header.of(Header.ACCEPTED, 6, pair, 0, 0));
    }

    @Override
    public void resting(long account, long id, int pair, long pairSeq, Side side, long price, long quantity) {
        put(account, id, pairSeq, price);
        words[6] = quantity;
        words[7] = venueMicros;
        words[8] = nextStopPrice;
        sendEvent(Header.RESTING, nextStopPrice == 0 ? 8 : 9, pair, side.ordinal(), 0);
        nextStopPrice = 0;
    }

    @Override
    public void fill(
            long account,
            long id,
            int pair,
            long pairSeq,
            Side side,
            long price,
            long quantity,
            long tradeSeq,
            Liquidity liquidity,
            long fee) {
        put(account, id, pairSeq, price);
        words[6] = quantity;
        words[7] = tradeSeq;
        words[8] = fee;
        words[9] = venueMicros;
        sendEvent(Header.FILL, 10, pair, side.ordinal(), liquidity.ordinal());
    }

    @Override
    public void done(long account, long id, int pair, long pairSeq, Outcome outcome) {
        put(account, id, pairSeq, clockMicros);
        words[6] = venueMicros;
        sendEvent(Header.DONE, 7, pair, outcome.ordinal(), 0);
    }

    @Override
    public long readStarted() {
        return startSpan();
    }

    @Override
    public void readBalance(long token, int asset, long total, long available, long locked) {
        put(0, token, asset, total);
        words[6] = available;
        words[7] = locked;
        send(token, Header.of(Header.READ_ROW, 8, 0, 0, 0));
    }

    @Override
    public void readAnswered(long token, long account, boolean allAssets) {
        put(account, token, 0, 0);
        send(token, Header.of(Header.READ, 4, 0, allAssets ? 1 : 0, 0));
        endSpan(token);
    }

    @Override
    public void readFailed(long token) {
        endSpan(token);
    }

    private long startSpan() {
        long token = clock.incrementAndGet();
        put(0, token, 0, 0);
        send(token, Header.of(Header.SPAN_STARTED, 4, 0, 0, 0));
        return token;
    }

    private void endSpan(long token) {
        put(0, token, 0, 0);
        send(token, Header.of(Header.SPAN_ENDED, 4, 0, 0, 0));
        clock.incrementAndGet();
    }

    private void sent(
            long account, long id, int pair, Action action, Side side, long price, long quantity, long extra) {
        put(account, id, price, quantity);
        words[6] = extra;
        int length = Header.OPTIONS;
        if (hasOptions
                || clockMicros != 0
                || nextStopPrice != 0
                || nextIsOco
                || (nextTrail | nextTrailBps | nextDisplayLots) != 0) {
            putOptions();
            words[Header.STOP_PRICE] = nextStopPrice;
            words[Header.OCO] = nextStopLimitPrice;
            words[Header.OCO + 1] = nextOcoMaxSpend;
            length = nextIsOco ? Header.OCO + 2 : Header.STOP_PRICE + (nextStopPrice == 0 ? 0 : 1);
            words[Header.TRAIL] = nextTrail;
            words[Header.TRAIL + 1] = nextTrailBps;
            length = (nextTrail | nextTrailBps) != 0 ? Header.TRAIL + 2 : length;
            words[Header.DISPLAY] = nextDisplayLots;
            length = nextDisplayLots != 0 ? Header.DISPLAY + 1 : length;
            nextDisplayLots = 0;
            nextIsOco = false;
            nextTrails(0, 0);
            nextStopPrice = 0;
        }
        send(pair, Header.of(Header.SENT, length, pair, action.ordinal(), side.ordinal()));
    }

    private void putOptions() {
        System.arraycopy(options, 0, words, Header.OPTIONS, options.length);
        words[Header.OPTIONS + options.length] = clockMicros;
        Arrays.fill(options, 0);
        hasOptions = false;
    }

    private int putLevels(List<Level> levels, Side side, int from) {
        int at = from;
        for (Level level : levels) {
            if (level.side() == side) {
                words[at++] = level.price();
                words[at++] = level.quantity();
            }
        }
        return at;
    }

    private void sendEvent(int kind, int length, int pair, int firstCode, int secondCode) {
        boolean isLong = (nextLevel | nextRebate) != 0;
        if (isLong) {
            Arrays.fill(words, length, Header.LEVEL, 0);
            words[Header.LEVEL] = nextLevel;
            words[Header.REBATE] = nextRebate;
        }
        send(pair, Header.of(kind, isLong ? Header.REBATE + 1 : length, pair, firstCode, secondCode));
        nextLevel = 0;
        nextRebate = 0;
    }

    private void sendToAll(long header) {
        for (int stage = 0; stage < stages.length; stage++) {
            sendTo(stage, header);
        }
    }

    private void put(long account, long first, long second, long third) {
        words[Header.ACCOUNT] = account;
        words[3] = first;
        words[4] = second;
        words[5] = third;
    }

    private void send(long route, long header) {
        sendTo(stageOf((int) route, stages.length), header);
    }

    private void sendTo(int stage, long header) {
        words[0] = header;
        words[Header.TICK] = clock.get();
        stages[stage].accept(words, 0);
        if (++recordsThisTick == recordsPerTick) {
            recordsThisTick = 0;
            clock.incrementAndGet();
        }
    }
}
