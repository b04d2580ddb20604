package kestrel.system.apis;

import kestrel.protocol.Side;

/** Quotes BTC-USD for one account through one API, recovers as the manual says, and keeps its own books. */
interface MarketMaker {
    String PAIR = "BTC-USD";
    String QUANTITY = "0.01";

    /** Goes on from what it has stored, if it has run before. */
    void start();

    /** As a crash would. */
    void stop();

    /** It may be refused or lost, since a maker will quote again anyway. */
    void quote(long id, Side side, String price);

    OwnBooks books();

    /** Returns once it has been told everything so far. */
    void catchUp() throws InterruptedException;

    /** Waits for the venue to end its session, and returns the venue's words. */
    String awaitEnd() throws InterruptedException;
}
