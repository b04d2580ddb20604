package kestrel.witness;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import kestrel.checker.FinalState;
import kestrel.client.BlockingClient;
import kestrel.client.Client;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.LedgerTrade;

/** Gives the checker the venue's own listings at the end of a run. One thread at a time may use it. */
public final class Closing {
    private final FinalState state;

    /** Each funds partition lists its own part of the fee account, and the checker wants the sum. */
    private final Map<Integer, Balance> fees = new TreeMap<>();

    private long lockedRows;
    private long unsettledRows;

    public Closing(FinalState state) {
        this.state = state;
    }

    /** Records every balance and open order, through a client whose key reads all accounts. */
    public CompletableFuture<Void> list(Client client) {
        return client.listBalances(this::balance).thenCompose(_ -> {
            fees.values().forEach(this::tell);
            return client.listOrders(this::openOrder);
        });
    }

    public void list(BlockingClient client) {
        client.listBalances(this::balance);
        fees.values().forEach(this::tell);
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
                trade.makerFee,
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
        if (row.account() == Listing.FEE_ACCOUNT) {
            fees.merge(row.asset(), row, Balance::plus);
        } else {
            tell(row);
        }
    }

    private void tell(Balance row) {
        state.balance(row.account(), row.asset(), row.total(), row.available(), row.locked());
    }

    private void openOrder(OpenOrder order) {
        state.openOrder(
                order.account(),
                order.clientOrderId(),
                order.pair(),
                Terms.of(order.side()),
                order.price(),
                order.quantity());
    }
}
