package kestrel.settlement;

/** Receives settlement's balances one by one, as a tool lists them. Amounts are in units. */
@FunctionalInterface
public interface BalanceVisitor {
    void balance(long account, int asset, long total);
}
