package kestrel.checker;

import org.agrona.collections.Long2ObjectHashMap;

/** The fee classes and firms that operators have set, against which the terms that the venue gave each order are judged. */
final class AccountTerms {
    /** Zero stands for no class, and for no firm. */
    record Membership(long feeClass, long firm) {}

    private final Long2ObjectHashMap<Timeline<Membership>> accounts = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Timeline<Rates>> classes = new Long2ObjectHashMap<>();

    Timeline<Membership> ofAccount(long account) {
        return accounts.computeIfAbsent(account, (long _) -> Timeline.startingWith(new Membership(0, 0)));
    }

    Timeline<Rates> ofClass(long feeClass) {
        return classes.computeIfAbsent(feeClass, (long _) -> new Timeline<>());
    }

    /** Whether its account may have had its terms at some moment between its sending and its acceptance. */
    boolean allow(Request order) {
        if (accounts.isEmpty() || !accounts.containsKey(order.account)) {
            return order.terms.equals(OrderTerms.NONE);
        }
        return ofAccount(order.account).values(order.sentTick, order.acceptedTick).stream()
                .anyMatch(member -> member.firm == order.terms.firm() && mayHaveRates(member.feeClass, order));
    }

    private boolean mayHaveRates(long feeClass, Request order) {
        Rates rates = order.terms.rates();
        return rates == null
                ? feeClass == 0
                : ofClass(feeClass).values(order.sentTick, order.acceptedTick).contains(rates);
    }
}
