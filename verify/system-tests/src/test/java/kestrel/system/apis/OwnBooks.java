package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One account's holdings in BTC and USD, kept from nothing but what its own connection is told. */
final class OwnBooks {
    /** The amounts are as they were in the fill, also in its reversal. */
    record Traded(
            long tradeSeq, long timeMicros, boolean bought, BigDecimal price, BigDecimal quantity, BigDecimal fee) {}

    private final Map<String, BigDecimal> holdings = new TreeMap<>();
    private final Map<Long, Traded> fills = new TreeMap<>();
    private final List<Long> reversed = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    synchronized OwnBooks copy() {
        OwnBooks copy = new OwnBooks();
        copy.holdings.putAll(holdings);
        copy.fills.putAll(fills);
        copy.reversed.addAll(reversed);
        copy.problems.addAll(problems);
        return copy;
    }

    synchronized void move(String asset, BigDecimal amount) {
        holdings.merge(asset, amount, BigDecimal::add);
    }

    synchronized void fill(Traded fill) {
        if (fills.put(fill.tradeSeq, fill) != null) {
            problems.add("told twice: " + fill);
        }
        post(fill, BigDecimal.ONE);
    }

    synchronized void reverse(Traded fill) {
        if (!fills.containsKey(fill.tradeSeq)) {
            problems.add("reversed before it was told: " + fill);
        }
        reversed.add(fill.tradeSeq);
        post(fill, BigDecimal.ONE.negate());
    }

    synchronized int fills() {
        return fills.size();
    }

    /**
     * Holds them to the ledger.
     *
     * @param closing the ledger's balances
     * @param times of the account's trades in the ledger, by number
     * @param precision of the API's times, in microseconds
     */
    synchronized void assertEqualTo(
            Map<String, BigDecimal> closing, Map<Long, Long> times, long precision, List<Long> undone) {
        assertThat(problems).isEmpty();
        assertThat(fills.keySet()).isEqualTo(times.keySet());
        assertThat(fills)
                .allSatisfy((tradeSeq, fill) -> assertThat(fill.timeMicros / precision)
                        .isEqualTo(requireNonNull(times.get(tradeSeq)) / precision));
        assertThat(reversed).isEqualTo(undone);
        assertThat(closing)
                .containsOnlyKeys(holdings.keySet())
                .allSatisfy((asset, amount) ->
                        assertThat(holdings.get(asset)).as(asset).isEqualByComparingTo(amount));
    }

    private void post(Traded fill, BigDecimal sign) {
        BigDecimal value = fill.price.multiply(fill.quantity);
        move(
                fill.bought ? "BTC" : "USD",
                (fill.bought ? fill.quantity : value).subtract(fill.fee).multiply(sign));
        move(
                fill.bought ? "USD" : "BTC",
                (fill.bought ? value : fill.quantity).negate().multiply(sign));
    }
}
