package kestrel.gateway;

import kestrel.protocol.Decoder;

/** An API's logged-on connection, as the {@link Forwarder} sees it. */
interface Caller {
    /** An {@code AnswerRun} or a {@code Reply}. */
    void onFunds(int partition, Decoder message);

    void onReattach(int partition);

    /** Funds had no room for its messages, and takes no more, so it must close. That happens only to one that has sent many. */
    default void onCutOff() {}

    /** Asks it to stop, or go on, forwarding. What it has already read is still taken. */
    void onBackPressure(boolean paused);
}
