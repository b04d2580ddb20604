package kestrel.state;

import kestrel.protocol.Decoder;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Stopgap;
import kestrel.protocol.payout.WitnessRequest;

/**
 * A funds leader's decisions. What it holds outside the machine's state, such as waiting requests, ends with it. An
 * <em>origin</em> is one connection from a gateway, and its number is never used again.
 *
 * <p>A spare thread may be writing the open batch's slices from the first message of a turn until {@link #work} or {@link #seal} returns.
 */
public interface Leadership {
    /** Comes before the inputs of a turn that starts with nothing in the open batch, for what must be first in one. */
    default void onEmptyBatch() {}

    /** A message from a gateway. Gateways are trusted to have checked its form and its sender's rights. */
    void onMessage(int origin, Decoder message);

    /**
     * The part of a message that may go ahead of a backlog: a timer's sign of life, or cancels that pass nothing of their own
     * accounts. The whole message will still come to {@link #onMessage}.
     */
    void onEarly(int origin, Decoder message);

    void onOriginClosed(int origin);

    /** What the machine's {@link FeedbackReducer} made of the next entries. The frame logs how far each source has been taken. */
    void onFeedback(Decoder effects);

    /** Every entry of the shard's log with a stamp up to {@code watermark} has been given, in this term or before. */
    void onShardProgress(int shard, long watermark);

    /** {@link LeaderContext#laneStamp} may know more than it did. */
    default void onOrdered() {}

    /** The partition has been away so long that the shards have ended the orders under this timer. */
    default void onFiredInAbsence(FiredTimer fired) {}

    /** The same under the rules of 0.7, for all timers of up to this timeout. */
    default void onAbsence(long millis) {}

    /** Each comes in the order of its number, and may come again. */
    default void onStopgap(Stopgap stopgap) {}

    /** See {@link LeaderContext#askWitness}. */
    default void onWitness(WitnessRequest.Report report) {}

    /** The {@link kestrel.protocol.TransferId#count} up to which the witness has every withdrawal that waits for it. */
    default long recordedCount() {
        return 0;
    }

    /** Moves to a later version of the configuration. Partition 0 tells the lanes about new and changed pairs. */
    void configure(Venue venue);

    /** Obeys what a later version stops, and stays in its own. */
    default void stopAsIn(Venue later) {}

    /**
     * Called every turn after the inputs, and at least every 20 ms: releases or times out what waits.
     *
     * @return true if it left work that it could do at once
     */
    boolean work(long nowNanos);

    /** Whether it has yet to cancel what a forced promotion must. That can be so only from its start. */
    default boolean isTakingOver() {
        return false;
    }

    /** For a restored log: forgets every session, so that no client takes the venue for the one that it knew. */
    void endSessions();

    /** For a restored log: sends a batch of removals for the open orders. Returns true to be called again in the next batch. */
    boolean clearBooks();

    /** Finishes the open batch. The frame then takes the body, slices and replies, and empties their encoders. */
    void seal(long stamp);
}
