package kestrel.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.checker.accounts.AccountStage;
import kestrel.checker.accounts.BalanceRead;
import kestrel.checker.accounts.Balances;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;

/** Compares the venue's listings with the checker's own state, crossing each listed row off. In a spread check it has one share's stages. */
final class Reconciliation implements FinalState {
    private final Violations violations;
    private final List<ValueLimits> valueLimits;
    /** By number. */
    private final Int2ObjectHashMap<AccountStage> accountStages = new Int2ObjectHashMap<>();

    private final int accountStageCount;
    private final Int2ObjectHashMap<PairRequests> desks = new Int2ObjectHashMap<>();
    /** By each id of a pair, its first. */
    private final Map<Integer, Integer> origins = new HashMap<>();

    private final Int2ObjectHashMap<TradeDigest> ledger = new Int2ObjectHashMap<>();
    private final Long2LongCounterMap lastTradeSeqs = new Long2LongCounterMap(0);
    private final Long2LongCounterMap listedTotals = new Long2LongCounterMap(0);

    /** The stages must have finished. */
    Reconciliation(Violations violations, List<PairStage> pairStages, List<AccountStage> accountStages) {
        this(
                violations,
                pairStages,
                IntStream.range(0, accountStages.size())
                        .boxed()
                        .collect(Collectors.toMap(index -> index, accountStages::get)),
                accountStages.size());
    }

    /** For some of the stages. It may be given only the rows of their pairs and accounts. */
    Reconciliation(
            Violations violations,
            List<PairStage> pairStages,
            Map<Integer, AccountStage> accountStages,
            int accountStageCount) {
        this.violations = violations;
        this.accountStages.putAll(accountStages);
        this.accountStageCount = accountStageCount;
        valueLimits = pairStages.stream().map(PairStage::valueLimits).toList();
        for (PairStage stage : pairStages) {
            for (PairRequests desk : stage.desks()) {
                if (desk.requestsRun > 0) {
                    desks.put(desk.pair.id(), desk);
                    desk.listings.keySet().forEach(id -> origins.put(id, desk.pair.id()));
                }
            }
        }
    }

    @Override
    public void balance(long account, int asset, long total, long available, long locked) {
        BalanceRead.checkSum(violations, account, asset, total, available, locked);
        listedTotals.addAndGet(asset, total);
        Balances balances = balancesOf(account);
        crossOff(balances.rows, balances.row(account, asset), total, available);
    }

    @Override
    public void openOrder(long account, long id, int pair, Side side, long price, long quantity) {
        PairRequests desk = desks.get(origins.getOrDefault(pair, pair));
        int order = desk == null ? Table.NONE : desk.rules.book.find(account, id);
        if (desk == null || order == Table.NONE) {
            violations.add(
                    Promise.FINAL_ORDERS,
                    "pair " + pair + ": account " + account + " order " + id
                            + " is listed, but is not open or is listed twice");
            return;
        }
        Book book = desk.rules.book;
        if (book.side(order) != side || book.price(order) != price || book.open(order) != quantity) {
            violations.add(
                    Promise.FINAL_ORDERS,
                    describe(desk, order) + " is listed as " + side + " " + quantity + " at " + price);
        }
        book.remove(order);
    }

    @Override
    public void openLevel(long account, long id, int pair, Level level) {
        PairRequests desk = desks.get(origins.getOrDefault(pair, pair));
        if (desk == null || !desk.rules.ladders.crossOff(account, id, level)) {
            violations.add(
                    Promise.FINAL_ORDERS,
                    "pair " + pair + ": account " + account + " quote " + id + " is listed with " + level
                            + ", which is not open");
        }
    }

    @Override
    public void openStop(long account, long id, int pair, Level terms, long stopPrice) {
        PairRequests desk = desks.get(origins.getOrDefault(pair, pair));
        Stop stop = desk == null ? null : desk.rules.stops.find(account, id);
        if (desk != null
                && stop != null
                && stop.toldStopPrice() == stopPrice
                && (stop.isOfOco || terms.equals(new Level(stop.side, stop.price, stop.quantity)))) {
            desk.rules.stops.remove(stop);
        } else {
            violations.add(
                    Promise.FINAL_ORDERS,
                    "pair " + pair + ": account " + account + " stop " + id + " is listed with " + terms + " from "
                            + stopPrice + ", which is not open");
        }
    }

    @Override
    public void ledgerTrade(
            int pair,
            long tradeSeq,
            long makerAccount,
            long makerOrder,
            long takerAccount,
            long takerOrder,
            long price,
            long quantity,
            long makerFee,
            long takerFee) {
        int origin = origins.getOrDefault(pair, pair);
        long last = lastTradeSeqs.get(origin);
        if (tradeSeq != last + 1) {
            violations.add(
                    Promise.SETTLED_ONCE, "pair " + pair + ": the ledger has trade_seq " + tradeSeq + " after " + last);
        }
        lastTradeSeqs.put(origin, tradeSeq);
        ledgerOf(origin).add(makerAccount, makerOrder, takerAccount, takerOrder, price, quantity, makerFee, takerFee);
    }

    @Override
    public Verdict verdict() {
        return Tally.judge(List.of(tally(true)));
    }

    @Override
    public Verdict historyVerdict() {
        return Tally.judge(List.of(tally(false)));
    }

    /** Judges all that needs no other share, with the listings or without. */
    Tally tally(boolean isListed) {
        Map<Long, Long> surplus = new HashMap<>();
        if (isListed) {
            findUnlisted();
            listedTotals.forEach(surplus::put);
            for (AccountStage stage : accountStages.values()) {
                stage.balances.transferred.forEach((asset, units) -> surplus.merge(asset, -units, Long::sum));
            }
        }
        Verdict own = violations.verdict(
                desks.values().stream().mapToLong(desk -> desk.requestsRun).sum(),
                desks.values().stream()
                        .mapToLong(desk -> desk.lineage.trades.count())
                        .sum(),
                accountStages.values().stream().mapToLong(stage -> stage.reads).sum(),
                accountStages.values().stream()
                        .mapToLong(stage -> stage.inconclusive)
                        .sum());
        return new Tally(own, surplus, ValueLimits.join(valueLimits));
    }

    private void findUnlisted() {
        for (PairRequests desk : desks.values()) {
            desk.rules.book.forEach(
                    order -> violations.add(Promise.FINAL_ORDERS, describe(desk, order) + " is not listed"));
            desk.rules.stops.all().forEach(stop -> violations.add(Promise.FINAL_ORDERS, stop + " is not listed"));
            ledgerOf(desk.pair.id());
        }
        ledger.forEachInt(this::compareTrades);
        for (AccountStage stage : accountStages.values()) {
            Table rows = stage.balances.rows;
            rows.forEach(row -> crossOff(rows, row, 0, 0));
        }
    }

    private void crossOff(Table rows, int row, long total, long available) {
        long expectedTotal = rows.get(row, Balances.TOTAL);
        long expectedAvailable = rows.get(row, Balances.AVAILABLE);
        if (total != expectedTotal || available != expectedAvailable) {
            violations.add(
                    Promise.FINAL_BALANCES,
                    "account " + rows.account(row) + " asset " + rows.number(row) + " ends with total " + total
                            + ", available " + available + " where its reports give " + expectedTotal + " and "
                            + expectedAvailable);
        }
        rows.set(row, Balances.TOTAL, 0);
        rows.set(row, Balances.AVAILABLE, 0);
    }

    private void compareTrades(int pair, TradeDigest settled) {
        PairRequests desk = desks.get(origins.getOrDefault(pair, pair));
        TradeDigest traded = desk == null ? new TradeDigest() : desk.lineage.trades;
        if (settled.count() != traded.count()) {
            violations.add(
                    Promise.SETTLED_ONCE,
                    "pair " + pair + ": the ledger has " + settled.count() + " trades, not " + traded.count());
        } else if (settled.hash() != traded.hash()) {
            violations.add(
                    Promise.SETTLED_ONCE, "pair " + pair + ": the ledger's trades differ in parties, terms or fees");
        }
    }

    private TradeDigest ledgerOf(int pair) {
        return ledger.computeIfAbsent(pair, (int id) -> new TradeDigest());
    }

    private Balances balancesOf(long account) {
        return Objects.requireNonNull(accountStages.get(AccountStage.indexOf(account, accountStageCount))).balances;
    }

    private static String describe(PairRequests desk, int order) {
        Book book = desk.rules.book;
        return "pair " + desk.pair.id() + ": account " + book.account(order) + " order " + book.id(order) + " ("
                + book.side(order) + " " + book.open(order) + " at " + book.price(order) + ")";
    }
}
