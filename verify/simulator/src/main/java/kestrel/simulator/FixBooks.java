package kestrel.simulator;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import kestrel.client.Markets;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.operate.ReverseTrade;

/**
 * Checks what one simulated FIX session is told: each ExecutionReport against the session's earlier ones as it comes,
 * and its fills against the ledger at the end.
 */
final class FixBooks {
    private record Trade(String pair, long tradeSeq) {}

    private record Fill(
            Trade trade,
            String account,
            String order,
            String price,
            String quantity,
            String filled,
            String left,
            String time) {}

    private final String name;

    private final BiPredicate<Long, Long> follows;
    private final boolean dropCopy;
    private final Set<String> execIds = new HashSet<>();
    private final Map<String, BigDecimal> filled = new HashMap<>();
    private final Map<String, Queue<Fill>> fillsByBook = new LinkedHashMap<>();
    private final Map<String, Trade> tradesByExecId = new HashMap<>();
    private final Map<Trade, Integer> unreversedFills = new HashMap<>();
    private final Set<Trade> reversed = new HashSet<>();
    private final Set<String> acknowledged = new HashSet<>();
    private final Set<String> rejected = new HashSet<>();

    /** {@code follows} says, by account and order id, whose fills the session must get. */
    FixBooks(String name, BiPredicate<Long, Long> follows, boolean dropCopy) {
        this.name = name;

        this.follows = follows;
        this.dropCopy = dropCopy;
    }

    boolean hasAnswerTo(String clOrdId) {
        return acknowledged.contains(clOrdId) || rejected.contains(clOrdId);
    }

    void onExecutionReport(Map<Integer, String> report) {
        String clOrdId = report.getOrDefault(11, "");
        String order = report.get(1) + "/" + report.get(55) + "/" + report.get(37);
        require(execIds.add(report.getOrDefault(17, "")), "an ExecID came twice", report);
        switch (report.getOrDefault(150, "")) {
            case "0" -> {
                require(dropCopy || !hasAnswerTo(clOrdId), "an order was answered twice", report);
                acknowledged.add(clOrdId);
                filled.remove(order);
            }
            case "8" -> {
                require(!hasAnswerTo(clOrdId), "an order was answered twice", report);
                rejected.add(clOrdId);
            }
            case "F" -> onFill(order, report);
            case "H" -> onTradeCancel(report);
            default -> {}
        }
    }

    void onQuoteAcknowledgement(Map<Integer, String> message) {
        String quoteId = message.getOrDefault(117, "");
        require(!hasAnswerTo(quoteId), "a quote was answered twice", message);
        ("0".equals(message.get(297)) ? acknowledged : rejected).add(quoteId);
    }

    /** Takes the ledger's trades in order. */
    void require(long stamp, LedgerTrade trade, Markets markets) {

        for (Side side : Side.values()) {
            long order = side == trade.takerSide ? trade.takerOrder : trade.makerOrder;
            if (follows.test(trade.account(side), order)) {
                OrderState state = trade.stateAfter(side);
                Fill settled = new Fill(
                        new Trade(markets.pair(trade.pair).name(), trade.tradeSeq),
                        Long.toString(trade.account(side)),
                        order + (trade.isLevel(side) ? (side == Side.BUY ? ".B." : ".S.") + state.price() : ""),
                        markets.priceText(trade.pair, trade.price),
                        markets.quantityText(trade.pair, trade.quantity),
                        markets.quantityText(trade.pair, state.filled()),
                        markets.quantityText(trade.pair, state.open()),
                        FixEngine.TIME.format(Instant.EPOCH.plus(trade.timeMicros(stamp), ChronoUnit.MICROS)));
                Fill told = fillsOf(settled).poll();
                if (!settled.equals(told) || rejected.contains(Long.toString(order))) {
                    throw new Failure(name + " was told " + told + " for " + settled + ", or that it was rejected");
                }
            }
        }
    }

    /** Takes each of the ledger's reversals. */
    void require(ReverseTrade reversal, Markets markets) {
        Trade trade = new Trade(markets.pair(reversal.pair()).name(), reversal.tradeSeq());
        if (unreversedFills.getOrDefault(trade, 0) != 0) {
            throw new Failure(name + " was not told of " + reversal);
        }
        reversed.remove(trade);
    }

    void requireNoOthers() {
        if (!reversed.isEmpty() || fillsByBook.values().stream().anyMatch(left -> !left.isEmpty())) {
            throw new Failure(name + " was told of what is not its own in the ledger: " + reversed + fillsByBook);
        }
    }

    private void onFill(String order, Map<Integer, String> report) {
        Trade trade = new Trade(report.getOrDefault(55, ""), Long.parseLong(report.getOrDefault(527, "")));
        Fill fill = new Fill(
                trade,
                report.getOrDefault(1, ""),
                report.getOrDefault(37, ""),
                report.getOrDefault(31, ""),
                report.getOrDefault(32, ""),
                report.getOrDefault(14, ""),
                report.getOrDefault(151, ""),
                report.getOrDefault(60, ""));
        fillsOf(fill).add(fill);
        tradesByExecId.put(report.getOrDefault(17, ""), trade);
        unreversedFills.merge(trade, 1, Integer::sum);
        BigDecimal sum = filled.merge(order, new BigDecimal(fill.quantity), BigDecimal::add);
        // Other APIs use an id again, which a gap hides, so only the ledger can say what theirs have filled.
        boolean unique = fill.order.contains(".") || Long.parseLong(fill.order) >= FixFirms.FIRST_ID;
        require(!unique || sum.compareTo(new BigDecimal(report.getOrDefault(14, ""))) == 0, "CumQty is wrong", report);
        require(new BigDecimal(report.getOrDefault(6, "")).signum() > 0, "a fill has no AvgPx", report);
    }

    private void onTradeCancel(Map<Integer, String> report) {
        Trade trade = tradesByExecId.remove(report.getOrDefault(19, ""));
        if (trade != null) {
            unreversedFills.merge(trade, -1, Integer::sum);
            reversed.add(trade);
        } else {
            require(report.getOrDefault(58, "").endsWith("own=unknown"), "it never had the reversed fill", report);
        }
    }

    private Queue<Fill> fillsOf(Fill fill) {
        return fillsByBook.computeIfAbsent(fill.account + "/" + fill.trade.pair, _ -> new ArrayDeque<>());
    }

    private void require(boolean holds, String otherwise, Map<Integer, String> report) {
        if (!holds) {
            throw new Failure(name + ": " + otherwise + ": " + new TreeMap<>(report));
        }
    }
}
