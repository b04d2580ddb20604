package kestrel.history;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** All the trades of one listing in a part of the ledger, reversed ones included. Their numbers have no gaps. */
final class PairSummary {
    final long firstSeq;
    final Candle total;
    long firstMicros = Long.MAX_VALUE;
    long lastMicros;

    PairSummary(long firstSeq) {
        this(firstSeq, new Candle(0));
    }

    private PairSummary(long firstSeq, Candle total) {
        this.firstSeq = firstSeq;
        this.total = total;
    }

    long lastSeq() {
        return firstSeq + total.trades - 1;
    }

    void add(long micros, long price, long lots) {
        firstMicros = Math.min(firstMicros, micros);
        lastMicros = Math.max(lastMicros, micros);
        total.add(price, lots);
    }

    void add(PairSummary later) {
        firstMicros = Math.min(firstMicros, later.firstMicros);
        lastMicros = Math.max(lastMicros, later.lastMicros);
        total.merge(later.total, true);
    }

    void write(Encoder out) {
        total.write(out.varint(firstSeq));
        out.varint(firstMicros).varint(lastMicros - firstMicros);
    }

    static PairSummary read(Decoder in) {
        PairSummary summary = new PairSummary(in.varint(), Candle.read(in));
        summary.firstMicros = in.varint();
        summary.lastMicros = summary.firstMicros + in.varint();
        return summary;
    }
}
