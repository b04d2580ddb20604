package kestrel.observer;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import kestrel.checker.FinalState;
import kestrel.checker.Level;
import kestrel.client.BlockingClient;
import kestrel.client.Client;
import kestrel.client.WholeBalances;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.LedgerTrade;

/** Gives the checker the venue's own listings at the end of a run. One thread at a time may use it. */
public final class Closing {
    private final FinalState state;
    private final UnaryOperator<OpenOrder> asSent;

    private final WholeBalances balances = new WholeBalances(this::tell);

    private long lockedRows;
    private long unsettledRows;

    public Closing(FinalState state) {
        this(state, UnaryOperator.identity());
    }

    /** For a history that knows some orders by other ids than the venue does. */
    public Closing(FinalState state, UnaryOperator<OpenOrder> asSent) {
        this.state = state;
        this.asSent = asSent;
    }

    /** Records every balance and open order, through a client whose key reads all accounts. */
    public CompletableFuture<Void> list(Client client) {
        return client.listBalances(this::balance).thenCompose(_ -> {
            balances.finish();
            return client.listOrders(this::openOrder);
        });
    }

    public void list(BlockingClient client) {
        client.listBalances(this::balance);
        balances.finish();
        client.listOrders(this::openOrder);
    }

    /** Call it for every trade of the ledger, in order. */
    public void ledgerTrade(LedgerTrade trade) {
        state.ledgerTrade(
                trade.pair,
                trade.tradeSeq,
                trade.makerAccount,
                trade.makerOrder,
                trade.takerAccount,
                trade.takerOrder,
                trade.price,
                trade.quantity,
                trade.makerFee - trade.rebate,
                trade.takerFee);
    }

    /** How many listed balances had something locked. */
    public long lockedRows() {
        return lockedRows;
    }

    /** How many listed balances had something that settlement had not yet moved. */
    public long unsettledRows() {
        return unsettledRows;
    }

    private void balance(Balance row) {
        lockedRows += row.locked() == 0 ? 0 : 1;
        unsettledRows += row.unsettled() == 0 ? 0 : 1;
        balances.accept(row);
    }

    private void tell(Balance row) {
        state.balance(row.account(), row.asset(), row.total(), row.available(), row.locked());
    }

    private void openOrder(OpenOrder listed) {
        OpenOrder order = asSent.apply(listed);
        if (order.level()) {
            Level level = new Level(Terms.of(order.side()), order.price(), order.quantity());
            state.openLevel(order.account(), order.clientOrderId(), order.pair(), level);
            return;
        }
        if (order.state().conditions().trigger() != 0) {
            Level terms = new Level(Terms.of(order.side()), order.price(), order.quantity());
            state.openStop(
                    order.account(),
                    order.clientOrderId(),
                    order.pair(),
                    terms,
                    order.state().stopPrice());
        }
        if (order.state().waits()) {
            return;
        }
        state.openOrder(
                order.account(),
                order.clientOrderId(),
                order.pair(),
                Terms.of(order.side()),
                order.price(),
                order.quantity());
    }
}
