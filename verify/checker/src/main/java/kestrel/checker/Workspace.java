package kestrel.checker;

import kestrel.checker.accounts.AccountStage;
import kestrel.checker.accounts.Effect;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Sink;
import org.agrona.collections.Long2LongCounterMap;

/**
 * What all pairs of one {@link PairStage} share: the checker's clock, pools of reusable objects, and the output that
 * takes effects on balances, and questions about them, to the account stages.
 */
final class Workspace {
    private static final int RECENT_TURN_DOWNS = 1 << 12;

    final Pool<Event> events = new Pool<>(Event::new);
    final Pool<Request> requests = new Pool<>(Request::new);
    final Effect effect = new Effect();
    final AccountTerms accountTerms = new AccountTerms();
    final ValueLimits valueLimits = new ValueLimits();

    /** See {@link Work#PIECE}. */
    final int piece;

    /** See {@link DirectChecker#allowOldRules}. */
    boolean mayHaveOldRules;

    /** Holds are counted by spans of two to this power ticks. Longer spans cost less, and only make the sweep later. */
    int spanBits;

    private final Violations violations;
    private final Sink[] accountStages;
    private final long[] words = new long[Effect.WORDS];
    /** By span of ticks. */
    private final Long2LongCounterMap holds = new Long2LongCounterMap(0);

    // Only to name a violation that is already established, so forgetting does no harm.
    private final long[] turnedDown = new long[RECENT_TURN_DOWNS];
    private long horizonSpan;
    private long now;

    Workspace(Violations violations, Sink[] accountStages, int piece) {
        this.piece = piece;
        this.violations = violations;
        this.accountStages = accountStages;
    }

    long now() {
        return now;
    }

    void setNow(long tick) {
        now = tick;
    }

    /** Says that an effect or a question from this tick is still to come. */
    void hold(long tick) {
        holds.incrementAndGet(tick >> spanBits);
    }

    void release(long tick) {
        holds.decrementAndGet(tick >> spanBits);
    }

    /** The tick below which all has been sent to the account stages, given that no record below {@code cut} is to come. */
    long horizon(long cut) {
        while (horizonSpan < cut >> spanBits && holds.get(horizonSpan) == 0) {
            horizonSpan++;
        }
        return horizonSpan << spanBits;
    }

    void emit(Effect effect) {
        effect.write(words);
        forward(words, 0);
    }

    /** Asks the account stage whether a rejection, received just now, was justified. */
    void ask(int kind, Request request, int asset, long units) {
        ask(kind, request, now, asset, units, 0, 0);
    }

    /** The same for a quote that has failed for lack of money, which it needed in two assets. */
    void askIfShortOfEither(Request quote, int asset, long units, int otherAsset, long otherUnits) {
        ask(Header.SHORT_OF_FUNDS, quote, quote.acceptedTick, asset, units, otherAsset, otherUnits);
    }

    private void ask(
            int kind, Request request, long answeredTick, int asset, long units, int otherAsset, long otherUnits) {
        words[0] = Header.of(kind, 9, 0, 0, 0);
        words[Header.TICK] = request.sentTick;
        words[Header.ACCOUNT] = request.account;
        words[3] = answeredTick;
        words[4] = request.id;
        words[5] = asset;
        words[6] = units;
        words[7] = otherAsset;
        words[8] = otherUnits;
        forward(words, 0);
    }

    /** Tells the stage of the fees' account what a pair has earned. */
    void collectFees(int asset, long units) {
        words[0] = Header.of(Header.FUNDED, 5, 0, Header.FEES, 0);
        words[Header.TICK] = now;
        words[Header.ACCOUNT] = AccountStage.FEE_ACCOUNT;
        words[3] = asset;
        words[4] = units;
        forward(words, 0);
    }

    void forward(long[] record, int at) {
        accountStages[AccountStage.indexOf(record[at + Header.ACCOUNT], accountStages.length)].accept(record, at);
    }

    void judgeTerms(Pair pair, Request order) {
        if (!accountTerms.allow(order)) {
            violation(
                    Promise.FEES,
                    pair.id(),
                    order + " was accepted with " + order.terms + ", which its account did not have then");
        }
    }

    void turnDown(long account, long id) {
        long hash = Table.mix(account, id);
        turnedDown[(int) hash & (RECENT_TURN_DOWNS - 1)] = hash;
    }

    void sentAgain(long account, long id) {
        if (wasTurnedDown(account, id)) {
            turnedDown[(int) Table.mix(account, id) & (RECENT_TURN_DOWNS - 1)] = 0;
        }
    }

    boolean wasTurnedDown(long account, long id) {
        long hash = Table.mix(account, id);
        return turnedDown[(int) hash & (RECENT_TURN_DOWNS - 1)] == hash;
    }

    void violation(Promise promise, int pair, String message) {
        violations.add(promise, "pair " + pair + ": " + message);
    }
}
