package kestrel.funds;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;

/** Payout logs in memory, which several venues may share. An append succeeds only right behind the errand's cursor. */
final class FakeWitness {
    boolean away;
    boolean hangs;

    private final Map<String, TreeMap<Long, PayoutRecord>> places = new HashMap<>();

    /** The storage gets a new address, and the old one leads nowhere. */
    void rename(String place, String address) {
        places.put(address, Objects.requireNonNull(places.remove(place)));
    }

    Report run(WitnessRequest errand) {
        PayoutCursor cursor = errand.from();
        PayoutRecord start = log(cursor.place()).get(Math.max(1, cursor.number()));
        if (away || (cursor.hash() != 0 && (start == null || start.hash() != cursor.hash()))) {
            return Report.failed("no mount");
        }
        List<PayoutRecord> records = new ArrayList<>();
        for (PayoutRecord next;
                (next = log(cursor.place()).get(cursor.number() + 1)) != null;
                cursor = cursor.after(next)) {
            records.add(next);
            if (next.content() instanceof PayoutRecord.Moved) {
                return new Report(records, false);
            }
        }
        if (errand.append() != null && records.isEmpty()) {
            PayoutRecord appended = cursor.next(errand.append());
            log(cursor.place()).put(appended.number(), appended);
            log(cursor.after(appended).place()).put(appended.number(), appended);
            records.add(appended);
        }
        return new Report(records, true);
    }

    /** As another venue would. */
    void append(String place, PayoutRecord.Content content) {
        PayoutRecord last = log(place).lastEntry().getValue();
        log(place).put(last.number() + 1, PayoutRecord.of(last.number() + 1, last.hash(), content));
    }

    List<Payout> payouts(String place) {
        return log(place).values().stream()
                .flatMap(record ->
                        record.content() instanceof PayoutRecord.Paid paid ? paid.payouts().stream() : Stream.empty())
                .toList();
    }

    private SortedMap<Long, PayoutRecord> log(String place) {
        return places.computeIfAbsent(place, _ -> new TreeMap<>());
    }
}
