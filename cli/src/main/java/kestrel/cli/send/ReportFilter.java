package kestrel.cli.send;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.Outcome;

/**
 * Picks, from the whole venue's events, those of a file's accounts and those that its requests caused. The latter
 * include the fills of other accounts' resting orders, which may arrive on another connection before their cause.
 */
final class ReportFilter {
    private static final class Market {
        /** The file's requests that have yet to have their last result, and the cascades of stops that they have set off. */
        int waiting;
        /** Bit {@code i} is set if the file's request or its cascade took the pair_seq {@code firstSeq + i}. */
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
        release(markets.get(pair), true);
    }

    /** Returns whether a request of the file has set it off. */
    boolean onCascade(CascadeMark mark) {
        if (mark.pair() >= markets.size() || !isOurs(markets.get(mark.pair()), mark.pairSeq())) {
            return false;
        }
        Market market = markets.get(mark.pair());
        market.waiting += mark.isEnd() ? -1 : 1;
        if (mark.isEnd()) {
            market.ours.set(
                    Math.toIntExact(mark.pairSeq() - market.firstSeq),
                    Math.toIntExact(mark.lastPairSeq() + 1 - market.firstSeq));
            release(market, true);
        }
        return true;
    }

    void onReport(Report report) {
        // A stop's next event shows that it has been triggered.
        if (report.event == Event.REVERSAL || report.event == Event.TRIGGERED) {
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
        } else if ((report.request != null && report.request.isTriggered())
                || (report.event == Event.FILL ? report.maker : report.outcome == Outcome.FILLED)) {
            market.undecided.add(report.copy());
        }
        if (report.firstResult) {
            if (market.firstSeq < 0) {
                market.firstSeq = Math.max(0, report.pairSeq - SLACK);
            }
            market.ours.set(Math.toIntExact(report.pairSeq - market.firstSeq));
        }
        boolean isLast = report.own && report.lastResult;
        market.waiting -= isLast ? 1 : 0;
        // The mark of a cascade comes only after its request's last result.
        release(market, !isLast && report.removal == null);
    }

    private static boolean isOurs(Market market, long pairSeq) {
        long bit = pairSeq - market.firstSeq;
        return market.firstSeq >= 0 && bit >= 0 && bit < market.ours.length() && market.ours.get((int) bit);
    }

    private void release(Market market, boolean mayDrop) {
        while (!market.undecided.isEmpty()) {
            if (isOurs(market, market.undecided.getFirst().pairSeq)) {
                out.accept(market.undecided.removeFirst());
            } else if (mayDrop && market.waiting == 0) {
                market.undecided.removeFirst();
            } else {
                return;
            }
        }
    }
}
