package kestrel.funds.orders;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.AccountTerms.Range;
import kestrel.protocol.Action;
import kestrel.protocol.Fields;
import kestrel.protocol.OrderField;
import kestrel.protocol.Request;

/**
 * Looks up an account's fee rates and firm, which funds adds to each order that it accepts. It is an index of the
 * venue's {@link AccountTerms}, and no part of the replicated state.
 */
public final class TermsIndex {
    private static final int FILTER_BITS = 1 << 18;
    private static final Terms PLAIN = Terms.of(0, 0);

    /** @param fields of an order that has no others, which so costs no allocation */
    private record Terms(long rates, long firm, Fields fields) {
        static Terms of(long rates, long firm) {
            Fields fields = Fields.NONE.with(OrderField.FEE_RATES, rates).with(OrderField.FIRM, firm);
            return new Terms(rates, firm, fields);
        }
    }

    private AccountTerms source = AccountTerms.EMPTY;

    // By range.
    private long[] firsts = {};
    private long[] lasts = {};
    private Terms[] terms = {};

    /** By the low bits of the accounts that have terms. It spares most others the search. */
    private final BitSet filter = new BitSet();

    public void set(AccountTerms next) {
        if (next.equals(source)) {
            return;
        }
        source = next;
        List<Range> ranges = next.ranges();
        firsts = ranges.stream().mapToLong(Range::first).toArray();
        lasts = ranges.stream().mapToLong(Range::last).toArray();
        Map<List<Integer>, Terms> shared = new HashMap<>();
        terms = ranges.stream()
                .map(range -> shared.computeIfAbsent(
                        List.of(range.feeClass(), range.firm()), _ -> Terms.of(next.ratesOf(range), range.firm())))
                .toArray(Terms[]::new);
        filter.clear();
        for (Range range : ranges) {
            int from = bitOf(range.first());
            int end = from + 1 + (int) Math.min(range.last() - range.first(), FILTER_BITS - 1);
            filter.set(from, Math.min(end, FILTER_BITS));
            filter.set(0, Math.max(0, end - FILTER_BITS));
        }
    }

    /** Gives an order or a quote that is being accepted its account's rates and firm. */
    public void addTo(Request request) {
        if (firsts.length > 0 && filter.get(bitOf(request.account))) {
            Terms due = dueTo(request);
            if (request.fields().isEmpty()) {
                request.withFields(due.fields);
            } else {
                request.with(OrderField.FEE_RATES, due.rates).with(OrderField.FIRM, due.firm);
            }
        }
    }

    /** Whether an accepted request has what {@link #addTo} would give it. */
    public boolean fits(Request request) {
        Terms due = dueTo(request);
        return request.get(OrderField.FEE_RATES) == due.rates && request.get(OrderField.FIRM) == due.firm;
    }

    private Terms dueTo(Request request) {
        if (request.action != Action.NEW && !request.placesLevels()) {
            return PLAIN;
        }
        int found = Arrays.binarySearch(firsts, request.account);
        int range = found >= 0 ? found : -found - 2;
        return range >= 0 && request.account <= lasts[range] ? terms[range] : PLAIN;
    }

    private static int bitOf(long account) {
        return (int) account & (FILTER_BITS - 1);
    }
}
