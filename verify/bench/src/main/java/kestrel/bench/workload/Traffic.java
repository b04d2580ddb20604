package kestrel.bench.workload;

import static kestrel.bench.workload.Population.MID;

import java.util.SplittableRandom;
import kestrel.bench.workload.Message.Kind;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/**
 * One sender's endless stream of messages, for a range of accounts. Generating allocates nothing but quotes.
 *
 * <p>Every order that may rest is cancelled in the end, filled or not, so the books keep their size without any
 * feedback. Ordinary orders rest at least {@link #SPREAD} ticks from the middle. The prices inside are for scripts
 * that must meet their own counterpart.
 */
public final class Traffic {
    private static final int SPREAD = 3;
    private static final int TAKER_REACH = 60;
    private static final int MAX_LOTS = 100;
    private static final int SWEPT_ORDERS = 3000;
    private static final int QUOTED_DEPTH = 10;
    private static final double REPLACE_SHARE = 0.08;
    private static final double TAKER_SHARE = 0.027;
    private static final double LISTING_TAKER_SHARE = 0.25;
    private static final double LISTING_MARKET_BUY_SHARE = 1.0 / 17;
    private static final long EPISODE_NANOS = 2_000_000_000L;
    private static final int MAX_OPEN_ORDERS = 500_000;

    private final Workload workload;
    private final int pairs;
    private final SplittableRandom random;
    private final Traders traders;
    private final Arrivals arrivals;
    private final Spenders spenders;
    private final DeepBook deepBook;
    private final Crash crash;
    private final Script script;
    private final OpenOrders open;
    private final int steadyOrders;
    private final Ladder.Builder levels = Ladder.builder();
    private long lastId;
    private long dueNanos;
    private long episode;
    private int waveLeft;
    private boolean scriptAtOnce;

    public Traffic(Population population, AccountRange range, TrafficPlan plan) {
        workload = plan.workload();
        pairs = population.pairs();
        random = new SplittableRandom(Dice.scramble(plan.seed()) + range.first() + ((long) range.residue() << 40));
        traders = new Traders(population, range, workload, random);
        arrivals = new Arrivals(plan.rate() * traders.share(), workload != Workload.STEADY, plan.seed(), random);
        spenders = new Spenders(population, range, this::nextId);
        lastId = range.contains(population.maker(0)) ? plan.deepOrders() : 0;
        deepBook = new DeepBook(population.maker(0), lastId);
        crash = new Crash(workload == Workload.PANIC, traders, pairs, random, this::nextId);
        script = new Script(
                switch (workload) {
                    case SWEEPS -> SWEPT_ORDERS + 1;
                    case CRASH, PANIC -> pairs + Crash.PANIC_SELLS;
                    default -> 3;
                });
        steadyOrders = (int) Math.max(20, Math.min(plan.rate() / 3, MAX_OPEN_ORDERS) * traders.share());
        open = new OpenOrders(2 * steadyOrders);
        dueNanos = arrivals.next();
    }

    /** Makes the next order to be placed before the run, or returns false if none is left. */
    public boolean nextDeepOrder(Request request) {
        if (deepBook.complete()) {
            return false;
        }
        deepBook.place(request);
        return true;
    }

    /** When the next message is due, from the start of the run. */
    public long dueNanos() {
        return dueNanos;
    }

    /** About how many cancels can fall due at one instant. */
    int mostDueAtOnce() {
        return workload == Workload.CANCEL_WAVES || workload == Workload.PANIC ? steadyOrders / 4 : 0;
    }

    public void skipIds(long count) {
        lastId += count;
    }

    /** A client order id that no other request of this sender has. */
    public long nextId() {
        return ++lastId;
    }

    public void next(Message message) {
        message.kind = Kind.REQUEST;
        boolean wasCalm = !crash.isUnderWay();
        if (waveLeft > 0) {
            waveLeft--;
            open.cancel(random.nextInt(open.size()), nextId(), message.request);
        } else {
            if (script.isEmpty()) {
                writeScript();
            }
            if (script.isEmpty()) {
                ordinary(message.request);
            } else {
                script.take(message);
            }
        }
        if (workload == Workload.CANCEL_WAVES && episodeBegins()) {
            waveLeft = open.size() / 5;
        }
        if (workload == Workload.PANIC && wasCalm && crash.isUnderWay()) {
            waveLeft = open.size() / 4;
        }
        if (waveLeft == 0 && (script.isEmpty() || !scriptAtOnce)) {
            dueNanos = arrivals.next();
        }
    }

    /** The price that lies {@code ticks} from the middle, on the side where such an order rests. */
    static long price(Side side, long ticks) {
        return side == Side.BUY ? MID - ticks : MID + ticks;
    }

    private boolean episodeBegins() {
        long before = episode;
        episode = dueNanos / EPISODE_NANOS;
        return episode != before;
    }

    private void writeScript() {
        switch (workload) {
            case HEAVY_TRADING -> {
                if (random.nextInt(10) < 7) {
                    writeSweep(1, 1 + random.nextInt(MAX_LOTS));
                }
            }
            case SWEEPS -> {
                if (episodeBegins()) {
                    writeSweep(SWEPT_ORDERS, 1);
                }
            }
            case READS -> {
                int roll = random.nextInt(500);
                if (roll == 0) {
                    spenders.write(script, false);
                } else if (roll <= 4 && open.size() > 0) {
                    // An account that has just sent an order, so that the read has results to wait for.
                    script.add(Kind.READ).account = traders.account;
                }
            }
            case LAST_UNIT -> {
                if (random.nextInt(30) == 0) {
                    spenders.write(script, true);
                }
            }
            case QUOTES -> {
                if (random.nextBoolean() && traders.pickQuoter()) {
                    quote(script.add(Kind.REQUEST));
                }
            }
            case CRASH, PANIC -> scriptAtOnce = crash.write(script, dueNanos);
            default -> {}
        }
    }

    /** Resting orders inside the spread, then another account's order for all of them. */
    private void writeSweep(int orders, long lotsEach) {
        traders.pickRetail();
        long taker = traders.account;
        Side side = randomSide();
        for (int i = 0; i < orders; i++) {
            traders.pickMaker();
            long price = price(side, i % SPREAD);
            script.add(Kind.REQUEST)
                    .limit(traders.account, nextId(), traders.pair, side, TimeInForce.GTC, price, lotsEach);
        }
        long limit = price(side, SPREAD - 1);
        script.add(Kind.REQUEST)
                .limit(taker, nextId(), traders.pair, side.opposite(), TimeInForce.IOC, limit, orders * lotsEach);
    }

    /** Few levels keep their place. The protection is wide, so that it counts every fill and rejects nothing. */
    private void quote(Request request) {
        if (random.nextInt(1000) == 0) {
            request.protect(traders.account, nextId(), traders.pair, 1L << 30, 1000);
            return;
        }
        int shift = random.nextInt(4);
        for (int depth = 0; depth < QUOTED_DEPTH; depth++) {
            levels.bid(price(Side.BUY, SPREAD + shift + 4L * depth), 1L + random.nextInt(MAX_LOTS));
            levels.ask(price(Side.SELL, SPREAD + shift + 4L * depth), 1L + random.nextInt(MAX_LOTS));
        }
        request.quote(traders.account, nextId(), traders.pair, levels.build());
    }

    private void ordinary(Request request) {
        double roll = random.nextDouble();
        if (crash.isPulling(open.size())) {
            open.cancel(open.size() - 1, nextId(), request);
        } else if (open.size() < steadyOrders / 2) {
            place(request);
        } else if (roll < REPLACE_SHARE) {
            replace(request);
        } else if (workload.isListing() && roll < REPLACE_SHARE + LISTING_MARKET_BUY_SHARE) {
            buyAtMarket(request);
        } else if (roll < REPLACE_SHARE + (workload.isListing() ? LISTING_TAKER_SHARE : TAKER_SHARE)) {
            take(request);
        } else if (random.nextInt(100) < placePercent() && !open.full()) {
            place(request);
        } else {
            long id = nextId();
            if (random.nextInt(1000) != 0 || !deepBook.cancel(id, request)) {
                open.cancel(pickOpenOrder(), id, request);
            }
        }
    }

    /** At a listing, so many takers may rest that cancels must be more eager to keep the books' size. */
    private int placePercent() {
        return open.size() < steadyOrders ? 55 : workload.isListing() ? 35 : 45;
    }

    private void buyAtMarket(Request request) {
        traders.pickRetail();
        long lots = 1L + random.nextInt(MAX_LOTS / 3);
        long maxSpend = workload == Workload.LISTING ? 0 : traders.cost(price(Side.BUY, -TAKER_REACH), lots);
        request.market(traders.account, nextId(), traders.pair, Side.BUY, lots, maxSpend);
    }

    private void place(Request request) {
        pickTrader();
        Side side = randomSide();
        TimeInForce tif = random.nextInt(8) == 0 ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        long lots = 1L + random.nextInt(MAX_LOTS);
        open.add(request.limit(traders.account, nextId(), traders.pair, side, tif, restingPrice(side), lots));
    }

    private void take(Request request) {
        if (workload == Workload.ONE_ACCOUNT) {
            traders.pickRetail();
        } else {
            pickTrader();
        }
        Side side = randomSide();
        long lots = 1L + random.nextInt(MAX_LOTS / 3);
        long price = price(side, -TAKER_REACH);
        int type = random.nextInt(10);
        if (type == 0) {
            // Without a limit a market buy locks all that the account has, which would hold up its other orders.
            long maxSpend = side == Side.BUY ? traders.cost(price, lots) : 0;
            request.market(traders.account, nextId(), traders.pair, side, lots, maxSpend);
        } else if (type <= 5 && !open.full()) {
            open.add(request.limit(traders.account, nextId(), traders.pair, side, TimeInForce.GTC, price, lots));
        } else {
            TimeInForce tif = type == 9 ? TimeInForce.FOK : TimeInForce.IOC;
            request.limit(traders.account, nextId(), traders.pair, side, tif, price, lots);
        }
    }

    /** A third of replaces only shrink the order, which keeps its place. The others move it. */
    private void replace(Request request) {
        int index = pickOpenOrder();
        if (random.nextInt(3) == 0) {
            open.replace(index, nextId(), open.price(index), (open.quantity(index) + 1) / 2, request);
        } else {
            open.replace(index, nextId(), restingPrice(open.side(index)), 1 + random.nextInt(MAX_LOTS), request);
        }
    }

    private void pickTrader() {
        traders.pickAny();
        long now = dueNanos / EPISODE_NANOS;
        if (workload == Workload.QUIET_PAIR && now > 0 && random.nextBoolean() && traders.pickMaker()) {
            traders.pair = pairs - 1 - (int) (now % Math.ceilDiv(pairs, 4));
        }
    }

    /** A quarter of the picks are among the newest orders, whose results may still be on their way. */
    private int pickOpenOrder() {
        int among = random.nextInt(4) == 0 ? Math.min(16, open.size()) : open.size();
        return open.size() - 1 - random.nextInt(among);
    }

    /** Most orders crowd the best prices, and one in fifty is far away. */
    private long restingPrice(Side side) {
        int depth = random.nextInt(50) == 0 ? random.nextInt(2000) : (int) Math.min(200, 12 * random.nextExponential());
        int retreat = side == Side.BUY && crash.isUnderWay() ? Crash.RETREAT_TICKS : 0;
        return price(side, SPREAD + retreat + depth);
    }

    private Side randomSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }
}
