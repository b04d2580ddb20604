package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.log.Entry;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/** The trades of a part of the ledger, read into memory: the end that has no index file yet, or a stretch that is getting one. */
final class ScannedTrades implements MarketPart {
    private static final class Listed {
        final PairSummary summary;
        final TradeRows rows = new TradeRows();
        final Encoder bytes = new Encoder(0);

        Listed(long firstSeq) {
            summary = new PairSummary(firstSeq);
        }
    }

    final long from;

    private final LedgerReader reader = new LedgerReader();
    private final List<@Nullable Listed> pairs = new ArrayList<>();
    private final List<TradeId> reversals = new ArrayList<>();
    private long end;

    ScannedTrades(long from) {
        this.from = from;
        end = from;
    }

    long end() {
        return end;
    }

    ScannedTrades extendTo(long position, LogFiles ledger) {
        while (end < position) {
            Entry entry = ledger.at(end, LogFiles.BULK_BYTES);
            for (reader.wrap(entry.payload()); reader.hasNext(); ) {
                if (reader.next() == LedgerRecord.TRADE) {
                    add(reader.trade, entry.stamp());
                } else if (reader.reversal() != null) {
                    reversals.add(Objects.requireNonNull(reader.reversal()).trade());
                }
            }
            end = entry.end();
        }
        return this;
    }

    @Override
    public int pairLimit() {
        return pairs.size();
    }

    @Override
    public @Nullable PairSummary summary(int pair) {
        Listed listed = pair < pairs.size() ? pairs.get(pair) : null;
        return listed == null ? null : listed.summary;
    }

    @Override
    public @Nullable Decoder rows(int pair, Series series) {
        return series == Series.TRADES ? new Decoder().wrap(Objects.requireNonNull(pairs.get(pair)).bytes) : null;
    }

    @Override
    public List<TradeId> reversals() {
        return reversals;
    }

    @Override
    public List<Span> children() {
        return List.of();
    }

    @Override
    public boolean isLeaf() {
        return true;
    }

    private void add(LedgerTrade trade, long stamp) {
        while (pairs.size() <= trade.pair) {
            pairs.add(null);
        }
        Listed listed = pairs.get(trade.pair);
        if (listed == null) {
            listed = new Listed(trade.tradeSeq);
            pairs.set(trade.pair, listed);
        }
        long micros = trade.timeMicros(stamp);
        listed.summary.add(micros, trade.price, trade.quantity);
        listed.rows.write(micros, trade.price, trade.quantity, trade.takerSide, listed.bytes);
    }
}
