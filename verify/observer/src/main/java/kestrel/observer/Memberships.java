package kestrel.observer;

import java.util.HashMap;
import java.util.Map;
import kestrel.checker.History;
import kestrel.checker.OrderTerms;
import kestrel.checker.Rates;
import kestrel.client.Report;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.FeeClass;
import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetFeeClass;

/**
 * Tells the checker which fee class and firm each account has, and which of them the venue gave each request. It must
 * hear of every such action of the operators, since it numbers firms in order of appearance, as the venue does.
 */
final class Memberships {
    private final History history;
    private final Map<String, Long> classNumbers = new HashMap<>(Map.of(AccountTerms.NO_NAME, 0L));
    private final Map<String, Long> firmNumbers = new HashMap<>(Map.of(AccountTerms.NO_NAME, 0L));
    private final Map<Long, Long> classByAccount = new HashMap<>();
    private final Map<Long, Long> firmByAccount = new HashMap<>();
    /** By the one number as which requests carry them. */
    private final Map<Long, Rates> rates = new HashMap<>();

    Memberships(History history) {
        this.history = history;
    }

    void set(Operation operation, boolean confirmed) {
        if (operation instanceof SetFeeClass(FeeClass terms)) {
            Rates asked = new Rates(terms.makerRate(), terms.takerRate());
            rates.put(terms.rates(), asked);
            history.feeClassSet(number(terms.name(), classNumbers), asked, confirmed);
        } else if (operation instanceof SetAccounts(long first, long last, String feeClass, String firm)) {
            for (long account = first; account <= last; account++) {
                if (!feeClass.isEmpty()) {
                    classByAccount.put(account, number(feeClass, classNumbers));
                }
                if (!firm.isEmpty()) {
                    firmByAccount.put(account, number(firm, firmNumbers));
                }
                history.accountSet(
                        account,
                        classByAccount.getOrDefault(account, 0L),
                        firmByAccount.getOrDefault(account, 0L),
                        confirmed);
            }
        }
    }

    void heard(Report event, Request request) {
        long code = request.get(OrderField.FEE_RATES);
        long firm = request.get(OrderField.FIRM);
        if (code != 0 && !rates.containsKey(code)) {
            throw new IllegalStateException("a request has rates that no class ever had: " + event);
        } else if ((code | firm) != 0) {
            history.hasTerms(request.account, event.pair, event.pairSeq, new OrderTerms(rates.get(code), firm));
        }
    }

    private static long number(String name, Map<String, Long> numbers) {
        return numbers.computeIfAbsent(name, _ -> (long) numbers.size());
    }
}
