package kestrel.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerVisitor;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.ReverseTrade;

/**
 * One page of the result of a {@link Search} in the ledger or another log, with the position from which the next page
 * goes on.
 *
 * @param entries in the log's order. Those of the ledger are cut down to the records that were asked for
 * @param opening by asset, this page's part of a statement's opening balances
 * @param next where to go on from, or {@link #END}
 * @param reached the position after all that was looked at, from which a later search finds what has been added
 * @param reversed those of this page's trades that have been reversed since. For {@link Search#reversals}, those of the reversals that it has no records of
 */
public record Page(List<Found> entries, Map<Integer, Long> opening, long next, long reached, Set<TradeId> reversed) {
    public static final long END = -1;
    /** Of a search that found nothing. */
    public static final Page NONE = new Page(List.of(), Map.of(), true, 0);

    /** A page ends with the entry that takes it past one of these. */
    static final int FULL_BYTES = 256 * 1024;

    static final int SMALL_BYTES = 16 * 1024;
    /** So that the list's array stays in the young generation. */
    static final int MAX_ENTRIES = 8192;

    static final int MAX_READ_BYTES = 64 << 20;

    Page(List<Found> entries, Map<Integer, Long> opening, boolean last, long reached) {
        this(entries, opening, last ? END : reached, reached, Set.of());
    }

    public record Found(long stamp, Encoder payload) {
        public Decoder read() {
            return new Decoder().wrap(payload);
        }

        /** Whether it only marks that the log lacks entries. Its stamp is then the first after those. */
        public boolean isGap() {
            return payload.isEmpty();
        }
    }

    /** For a page of the ledger. */
    public void forEachRecord(LedgerVisitor visitor) {
        LedgerReader reader = new LedgerReader();
        entries.forEach(entry -> reader.wrap(entry.read()).visit(entry.stamp, visitor));
    }

    /** The stamp of the first entry that has a trade. */
    OptionalLong oldestTrade() {
        LongStream.Builder stamps = LongStream.builder();
        LedgerReader reader = new LedgerReader();
        for (Found entry : entries) {
            for (reader.wrap(entry.read()); reader.hasNext(); ) {
                if (reader.next() == LedgerRecord.TRADE) {
                    stamps.add(entry.stamp);
                    break;
                }
            }
        }
        return stamps.build().min();
    }

    /** For a page of {@link Search#reversals}: the trades that were reversed in it. */
    public Set<TradeId> reversals() {
        Set<TradeId> all = new LinkedHashSet<>(reversed);
        forEachRecord((_, _, record) -> {
            ReverseTrade reversal = record.reversal();
            if (reversal != null) {
                all.add(reversal.trade());
            }
        });
        return all;
    }

    /** With those of its trades marked that are among all the reversed ones. */
    Page marking(Set<TradeId> all) {
        if (all.isEmpty()) {
            return this;
        }
        Set<TradeId> marked = new LinkedHashSet<>();
        forEachRecord((_, kind, record) -> {
            if (kind == LedgerRecord.TRADE && all.contains(TradeId.of(record.trade))) {
                marked.add(TradeId.of(record.trade));
            }
        });
        return marked.isEmpty() ? this : new Page(entries, opening, next, reached, marked);
    }

    /** The account's side of this page's trades, in the page's order. */
    public List<Fill> fillsOf(long account) {
        List<Fill> fills = new ArrayList<>();
        forEachRecord((stamp, kind, record) -> {
            for (Side side : Side.values()) {
                if (kind == LedgerRecord.TRADE && record.trade.account(side) == account) {
                    fills.add(Fill.of(stamp, record.trade, side, isReversed(record.trade)));
                }
            }
        });
        return fills;
    }

    public boolean isReversed(LedgerTrade trade) {
        return !reversed.isEmpty() && reversed.contains(TradeId.of(trade));
    }

    void write(Encoder out) {
        out.list(entries, (entry, to) -> to.i64(entry.stamp).blob(entry.payload));
        out.list(opening.entrySet(), (sum, to) -> to.varint(sum.getKey()).signed(sum.getValue()));
        out.signed(next)
                .varint(reached)
                .list(reversed, (trade, to) -> to.varint(trade.pair()).varint(trade.tradeSeq()));
    }

    public static Page read(Decoder in) {
        List<Found> entries = in.list(entry -> new Found(entry.i64(), new Encoder(0).raw(entry.blob(new Decoder()))));
        Map<Integer, Long> opening = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            opening.put(in.count(), in.signed());
        }
        return new Page(
                entries,
                opening,
                in.signed(),
                in.varint(),
                Set.copyOf(in.list(trade -> new TradeId(trade.count(), trade.varint()))));
    }
}
