package kestrel.gateway;

import kestrel.protocol.Decoder;

/** An API's logged-on connection, as the {@link Forwarder} sees it. */
interface Caller {
    /** An {@code AnswerRun} or a {@code Reply}. */
    void onFunds(int partition, Decoder message);

    void onReattach(int partition);

    /** Asks it to stop, or go on, forwarding. What it has already read is still taken. */
    void onBackPressure(boolean paused);
}
