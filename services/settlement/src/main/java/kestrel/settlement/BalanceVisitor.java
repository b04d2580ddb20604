package kestrel.settlement;

/** Amounts are in units. */
@FunctionalInterface
public interface BalanceVisitor {
    void balance(long account, int asset, long total);
}
