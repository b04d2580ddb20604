package kestrel.checker.accounts;

import kestrel.checker.Money;
import kestrel.checker.Pair;
import kestrel.checker.Side;
import kestrel.checker.recording.Header;
import org.jspecify.annotations.Nullable;

/**
 * What a request, a maker's fill or a transfer does to one account, and when. It has two steps: {@link #locked} units of
 * the paying asset are locked; then, at once, some of the account's locks are paid away, some are released, and the other
 * asset is received.
 */
public final class Effect {
    public static final int WORDS = 14;
    static final int NO_PAIR = -1;

    long account;
    /** Nothing of it can show before this tick. */
    long possibleTick;
    /** All of it must show after this tick. */
    public long certainTick;
    /** When the client learned the result. */
    long toldTick;

    int pair;
    long pairSeq;
    public Side side = Side.BUY;
    int payingAsset;
    int receivingAsset;
    public long locked;
    public long paid;
    public long released;
    public long received;
    /** Units of either asset that were locked, and released again. */
    public long strayLock;

    /** The request's own id, or 0 for a maker's fill or a transfer. */
    public long id;

    public boolean isOrder;
    public boolean rests;
    /** The resting order that this ends, or 0. */
    public long closedId;

    // The account stage's working state.
    int payingRow;
    int receivingRow;
    long debitsWhenPossible;
    int awaitedPhase;

    @Nullable
    Effect nextInTick;

    Effect previousOfAccount = this;
    Effect nextOfAccount = this;

    public Effect reset(long account, long possibleTick, long certainTick, long toldTick) {
        this.account = account;
        this.possibleTick = possibleTick;
        this.certainTick = certainTick;
        this.toldTick = toldTick;
        pair = NO_PAIR;
        pairSeq = 0;
        locked = 0;
        paid = 0;
        released = 0;
        received = 0;
        strayLock = 0;
        id = 0;
        isOrder = false;
        rests = false;
        closedId = 0;
        return this;
    }

    public void on(Pair terms, long pairSeq, Side side) {
        this.pair = terms.id();
        this.pairSeq = pairSeq;
        this.side = side;
        payingAsset = side == Side.BUY ? terms.quoteAsset() : terms.baseAsset();
        receivingAsset = side == Side.BUY ? terms.baseAsset() : terms.quoteAsset();
    }

    public void trade(Pair terms, long price, long quantity, long fee) {
        paid += Money.lock(terms, side, price, quantity);
        received += Money.received(terms, side, price, quantity) - fee;
    }

    /** A maker's is in the asset that it pays, so it comes to the same as paying less. */
    public void rebate(long units) {
        paid -= units;
        released += units;
    }

    public Effect transfer(int asset, long units) {
        payingAsset = asset;
        receivingAsset = asset;
        locked = Math.max(0, -units);
        paid = locked;
        received = Math.max(0, units);
        return this;
    }

    public void write(long[] words) {
        words[0] = Header.of(Header.EFFECT, WORDS, pair, isOrder ? 1 : 0, rests ? 1 : 0);
        words[Header.TICK] = possibleTick;
        words[Header.ACCOUNT] = account;
        words[3] = certainTick;
        words[4] = toldTick;
        words[5] = pairSeq;
        words[6] = ((long) payingAsset << Integer.SIZE) | Integer.toUnsignedLong(receivingAsset);
        words[7] = locked;
        words[8] = paid;
        words[9] = released;
        words[10] = received;
        words[11] = strayLock;
        words[12] = id;
        words[13] = closedId;
    }

    Effect read(long[] words, int at) {
        pair = Header.pair(words[at]);
        isOrder = Header.firstCode(words[at]) != 0;
        rests = Header.secondCode(words[at]) != 0;
        possibleTick = words[at + Header.TICK];
        account = words[at + Header.ACCOUNT];
        certainTick = words[at + 3];
        toldTick = words[at + 4];
        pairSeq = words[at + 5];
        payingAsset = (int) (words[at + 6] >> Integer.SIZE);
        receivingAsset = (int) words[at + 6];
        locked = words[at + 7];
        paid = words[at + 8];
        released = words[at + 9];
        received = words[at + 10];
        strayLock = words[at + 11];
        id = words[at + 12];
        closedId = words[at + 13];
        return this;
    }

    Effect copy() {
        long[] words = new long[WORDS];
        write(words);
        return new Effect().read(words, 0);
    }

    @Override
    public String toString() {
        String what =
                pair == NO_PAIR ? "a withdrawal" : "request " + id + " (pair " + pair + ", pair_seq " + pairSeq + ")";
        return "account " + account + ": " + what;
    }
}
