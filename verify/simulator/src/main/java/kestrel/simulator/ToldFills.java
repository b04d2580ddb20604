package kestrel.simulator;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.operate.ReverseTrade;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the fills and reversals reported to one simulated trader are exactly those in the ledger. Unlike the
 * checker it needs no other event, so it works across gaps in the reports.
 */
final class ToldFills {
    private record Book(long account, int pair) {}

    private record Fill(
            long tradeSeq,
            long order,
            @Nullable Side side,
            boolean maker,
            long price,
            long quantity,
            long fee,
            long rebate,
            long timeMicros) {}

    private final Accounts accounts;
    private final Map<Book, Queue<Fill>> told = new LinkedHashMap<>();
    private final Map<Book, Set<Fill>> reversed = new LinkedHashMap<>();
    private boolean complete = true;

    ToldFills(Accounts accounts) {
        this.accounts = accounts;
    }

    /** Takes a fill or a reversal. */
    void heard(Report report) {
        Book book = new Book(report.account, report.pair);
        Fill fill = new Fill(
                report.tradeSeq,
                report.clientOrderId,
                report.side,
                report.maker,
                report.price,
                report.quantity,
                report.fee,
                report.rebate,
                report.tradeTimeMicros);
        if (report.event == Event.FILL) {
            of(report.account, report.pair).add(fill);
        } else if (complete
                && !(of(report.account, report.pair).contains(fill)
                        && reversedOf(book).add(fill))) {
            throw new Failure(book + " was told twice, or before the fill, of the reversal of " + fill);
        }
    }

    /** Takes each of the ledger's reversals. */
    void require(ReverseTrade reversal) {
        for (long account : List.of(reversal.base().payer(), reversal.base().receiver())) {
            if (complete
                    && accounts.contains(account)
                    && !reversedOf(new Book(account, reversal.pair()))
                            .removeIf(fill -> fill.tradeSeq == reversal.tradeSeq())) {
                throw new Failure("account " + account + " was not told of " + reversal);
            }
        }
    }

    void cursorLost() {
        complete = false;
    }

    /** Takes the ledger's trades in order. */
    void require(long stamp, LedgerTrade trade) {
        for (Side side : Side.values()) {
            if (complete && accounts.contains(trade.account(side))) {
                boolean maker = side != trade.takerSide;
                long order = maker ? trade.makerOrder : trade.takerOrder;
                Fill settled = new Fill(
                        trade.tradeSeq,
                        order,
                        side,
                        maker,
                        trade.price,
                        trade.quantity,
                        trade.fee(side),
                        trade.rebate(side),
                        trade.timeMicros(stamp));
                Fill heard = of(trade.account(side), trade.pair).poll();
                if (!settled.equals(heard)) {
                    throw new Failure("account " + trade.account(side) + " was told " + heard + " for " + settled);
                }
            }
        }
    }

    void requireNoOthers() {
        if (complete && !reversed.values().stream().allMatch(Set::isEmpty)) {
            throw new Failure("the ledger lacks the reversals " + reversed);
        }
        told.forEach((book, left) -> {
            if (complete && !left.isEmpty()) {
                throw new Failure("the ledger lacks " + left.element() + " of " + book);
            }
        });
    }

    private Queue<Fill> of(long account, int pair) {
        return told.computeIfAbsent(new Book(account, pair), _ -> new ArrayDeque<>());
    }

    private Set<Fill> reversedOf(Book book) {
        return reversed.computeIfAbsent(book, _ -> new LinkedHashSet<>());
    }
}
