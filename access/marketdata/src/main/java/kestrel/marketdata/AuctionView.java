package kestrel.marketdata;

import kestrel.matching.PriceLevels;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Indication;

/** One pair's phase, and the indication of its auction, which is worked out only when somebody wants it. */
final class AuctionView {
    /** A search over more levels is followed by a rest, which keeps such searches to about a tenth of the thread's time. */
    private static final int FREE_STEPS = 10_000;

    private static final long REST_NANOS_PER_STEP = 1000;

    private final int pair;
    private final PriceLevels levels;
    private Phase phase = Phase.CONTINUOUS;
    private long endsAtMicros;
    private long reference;
    private Indication indication = Indication.NONE;
    private boolean stale = true;
    private long restUntilNanos = Long.MIN_VALUE;

    AuctionView(int pair, PriceLevels levels) {
        this.pair = pair;
        this.levels = levels;
    }

    Phase phase() {
        return phase;
    }

    void startAt(Phase newPhase, long newEndsAtMicros, long newReference) {
        phase = newPhase;
        endsAtMicros = newEndsAtMicros;
        reference = newReference;
        stale = true;
    }

    void onChange(PhaseChange change) {
        boolean keepsPhase = change.kind() == PhaseChange.Kind.REFERENCE;
        startAt(
                change.kind().after(phase),
                keepsPhase ? endsAtMicros : change.endsAtMicros(),
                change.price() == 0 ? reference : change.price());
        if (!phase.collects()) {
            restUntilNanos = Long.MIN_VALUE;
        }
    }

    void onTrade(long price) {
        reference = price;
    }

    void onBookChanged() {
        stale = true;
    }

    /** Whether the last {@link #now} was behind the book, and will be until {@link #restUntilNanos}. */
    boolean isBehind() {
        return stale && phase.collects();
    }

    long restUntilNanos() {
        return restUntilNanos;
    }

    Auction now(long nowNanos) {
        if (!phase.collects()) {
            return Auction.NONE;
        }
        if (stale && nowNanos >= restUntilNanos) {
            PriceLevels.Search search = levels.searchPrice(pair, reference);
            indication = search.indication();
            stale = false;
            restUntilNanos = nowNanos + (search.steps() > FREE_STEPS ? search.steps() * REST_NANOS_PER_STEP : 0);
        }
        return new Auction(phase, endsAtMicros, indication);
    }
}
