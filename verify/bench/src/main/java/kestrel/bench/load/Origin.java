package kestrel.bench.load;

import java.util.Arrays;
import java.util.function.Consumer;
import kestrel.client.Report;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.client.Notice;
import kestrel.protocol.ledger.LedgerTrade;

/**
 * Lets a benchmark be checked on a cluster that has traded before. The checker expects each pair's sequence numbers to
 * start at 1, so this notes where they stood when the run began, and renumbers events from there.
 */
public final class Origin {
    private final long[] pairSeqs;
    private final long[] tradeSeqs;

    public Origin(int pairs) {
        pairSeqs = new long[pairs];
        tradeSeqs = new long[pairs];
    }

    /** Notes a trade from before the run. */
    public void include(LedgerTrade trade) {
        tradeSeqs[trade.pair] = Math.max(tradeSeqs[trade.pair], trade.tradeSeq);
    }

    /** Passes a trade on with its number in the run, unless it came before. */
    public void renumber(LedgerTrade trade, Consumer<LedgerTrade> sink) {
        long inLedger = trade.tradeSeq;
        trade.tradeSeq -= tradeSeqs[trade.pair];
        if (trade.tradeSeq > 0) {
            sink.accept(trade);
        }
        // The ledger's reader works out the next trade's number from this one.
        trade.tradeSeq = inLedger;
    }

    public synchronized Encoder write(Encoder out) {
        Arrays.stream(pairSeqs).forEach(out::varint);
        Arrays.stream(tradeSeqs).forEach(out::varint);
        return out;
    }

    /** Notes what another machine's origin has seen. */
    public synchronized void include(Decoder in) {
        Arrays.setAll(pairSeqs, pair -> Math.max(pairSeqs[pair], in.varint()));
        Arrays.setAll(tradeSeqs, pair -> Math.max(tradeSeqs[pair], in.varint()));
    }

    /** Notes an event from before the run. */
    synchronized void include(Report report) {
        pairSeqs[report.pair] = Math.max(pairSeqs[report.pair], report.pairSeq);
    }

    /** Passes a change of phase on with its number in the run, unless it came before. */
    void renumber(Notice notice, Consumer<Notice> sink) {
        if (notice instanceof Notice.PhaseChanged(long timeMicros, PhaseChange change)
                && change.pairSeq() > pairSeqs[change.pair()]) {
            long pairSeq = change.pairSeq() - pairSeqs[change.pair()];
            sink.accept(new Notice.PhaseChanged(
                    timeMicros,
                    new PhaseChange(
                            change.pair(),
                            pairSeq,
                            change.kind(),
                            change.price(),
                            change.volume(),
                            change.endsAtMicros())));
        }
    }

    void renumber(Report report) {
        report.pairSeq -= report.pairSeq == 0 ? 0 : pairSeqs[report.pair];
        report.tradeSeq -= report.tradeSeq == 0 ? 0 : tradeSeqs[report.pair];
    }
}
