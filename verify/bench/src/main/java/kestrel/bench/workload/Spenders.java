package kestrel.bench.workload;

import static kestrel.bench.workload.Population.MID;
import static kestrel.bench.workload.Population.SPENDER_LOTS;
import static kestrel.bench.workload.Population.SPENDER_PERIOD;
import static kestrel.bench.workload.Population.SPENDER_PRICE;
import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static kestrel.protocol.TimeInForce.GTC;
import static kestrel.protocol.TimeInForce.IOC;

import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import kestrel.bench.workload.Message.Kind;
import kestrel.bench.workload.Population.Role;

/**
 * Generates the hard case for funds: accounts that spend money which their previous request frees or earns, without
 * waiting for its result. Funds must then wait for that result before it can decide.
 */
final class Spenders {
    private static final long REACH = 200;

    private final Population population;
    private final LongSupplier ids;
    private final long[] accounts;
    private final long[] restingOrders;
    private int turn;

    Spenders(Population population, AccountRange range, LongSupplier ids) {
        this.population = population;
        this.ids = ids;
        accounts = LongStream.rangeClosed(range.first(), range.last())
                .filter(account -> account % SPENDER_PERIOD >= SPENDER_PERIOD - 2)
                .filter(range::contains)
                .filter(account -> population.role(account) != Role.MAKER)
                .limit(2000)
                .toArray();
        restingOrders = new long[accounts.length];
    }

    /** With {@code overspend}, an account that has locked everything asks for one lot more, and is rejected. */
    void write(Script script, boolean overspend) {
        if (accounts.length == 0) {
            return;
        }
        turn = (turn + 1) % accounts.length;
        long account = accounts[turn];
        int pair = population.homePair(account);
        if (population.role(account) == Role.SELLS_TO_SPEND) {
            script.add(Kind.REQUEST).limit(account, ids.getAsLong(), pair, SELL, IOC, MID - REACH, SPENDER_LOTS);
            script.add(Kind.REUSE).limit(account, ids.getAsLong(), pair, BUY, IOC, MID + REACH, SPENDER_LOTS / 2);
            // Spends the rest, so that the next turn needs its own proceeds again.
            script.add(Kind.REQUEST).market(account, ids.getAsLong(), pair, BUY, 2 * SPENDER_LOTS, 0);
            return;
        }
        boolean locked = restingOrders[turn] != 0;
        if (locked) {
            script.add(Kind.REQUEST).cancel(account, ids.getAsLong(), pair, restingOrders[turn]);
        }
        restingOrders[turn] = ids.getAsLong();
        script.add(locked ? Kind.REUSE : Kind.REQUEST)
                .limit(account, restingOrders[turn], pair, BUY, GTC, SPENDER_PRICE, SPENDER_LOTS);
        if (overspend) {
            script.add(Kind.REQUEST).limit(account, ids.getAsLong(), pair, BUY, IOC, 1, 1);
        }
    }
}
