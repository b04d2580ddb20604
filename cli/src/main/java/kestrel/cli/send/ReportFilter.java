package kestrel.cli.send;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Outcome;

/**
 * Picks, from the whole venue's events, those of a file's accounts and those that its requests caused. The latter
 * include the fills of other accounts' resting orders, which may arrive on another connection before their cause.
 */
final class ReportFilter {
    private static final class Market {
        /** The file's requests that have had no result yet. */
        int waiting;
        /** Bit {@code i} is set if the file's request took the pair_seq {@code firstSeq + i}. */
        final BitSet ours = new BitSet(0);

        long firstSeq = -1;
        final ArrayDeque<Report> undecided = new ArrayDeque<>(0);
    }

    /** How far below its first result the file's other results may lie, having come on slower connections. */
    private static final long SLACK = 1 << 20;

    private final LongPredicate inFile;
    private final Consumer<Report> out;
    private final List<Market> markets = new ArrayList<>();

    ReportFilter(int pairs, LongPredicate inFile, Consumer<Report> out) {
        this.inFile = inFile;
        this.out = out;
        for (int pair = 0; pair < pairs; pair++) {
            markets.add(new Market());
        }
    }

    void sent(int pair) {
        markets.get(pair).waiting++;
    }

    /** A request that was sent will have no result. */
    void dropped(int pair) {
        markets.get(pair).waiting--;
        release(markets.get(pair));
    }

    void onReport(Report report) {
        if (report.event == Event.REVERSAL) {
            return;
        }
        if (report.pair >= markets.size()) {
            // It was listed after the file was read, so no request of the file is for it.
            if (inFile.test(report.account)) {
                out.accept(report);
            }
            return;
        }
        if (report.own && (report.pairSeq == 0 || report.removal != null)) {
            out.accept(report);
            return;
        }
        Market market = markets.get(report.pair);
        if (report.own || inFile.test(report.account)) {
            out.accept(report);
        } else if (report.event == Event.FILL ? report.maker : report.outcome == Outcome.FILLED) {
            market.undecided.add(report.copy());
        }
        if (report.firstResult) {
            market.waiting--;
            if (market.firstSeq < 0) {
                market.firstSeq = Math.max(0, report.pairSeq - SLACK);
            }
            market.ours.set(Math.toIntExact(report.pairSeq - market.firstSeq));
        }
        release(market);
    }

    private void release(Market market) {
        while (!market.undecided.isEmpty()) {
            long bit = market.undecided.getFirst().pairSeq - market.firstSeq;
            if (market.firstSeq >= 0 && bit >= 0 && bit < market.ours.length() && market.ours.get((int) bit)) {
                out.accept(market.undecided.removeFirst());
            } else if (market.waiting == 0) {
                market.undecided.removeFirst();
            } else {
                return;
            }
        }
    }
}
