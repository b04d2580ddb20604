package kestrel.web;

/** What the API takes from one client. The manual and the API's description state these. */
final class Limits {
    /** Room for a cursor of a venue with the most shards. */
    static final int REQUEST_LINE_BYTES = 32 * 1024;

    static final int HEADER_BYTES = 16 * 1024;
    static final int BODY_BYTES = 64 * 1024;
    /** Requests that may wait on one connection. */
    static final int PIPELINED = 32;
    /** From connecting, or from a later request's first byte, to its last. */
    static final long REQUEST_NANOS = 5_000_000_000L;

    static final long IDLE_NANOS = 60_000_000_000L;
    /** After this long, the answer is that the request's fate is not known. */
    static final long ANSWER_NANOS = 10_000_000_000L;

    /** A peer that is still sending would lose the last answer to a reset, so it gets a moment to read it. */
    static final long LINGER_NANOS = 1_000_000_000;

    /** How long a WebSocket's peer may send nothing, not even a pong. */
    static final long SILENCE_NANOS = 30_000_000_000L;

    static final long LEAST_SILENCE_NANOS = 1_000_000_000;
    /** A WebSocket with this much unsent is closed. */
    static final long UNSENT_BYTES = 32 << 20;
    /** The most that a stream sends between two pings. A link must carry it within the limit of silence. */
    static final int UNPINGED_BYTES = 32 * 1024;
    /** Beyond this many unanswered reads a WebSocket's reads wait, and beyond as many other calls all its operations do. */
    static final int OPEN_CALLS = 256;

    /** A WebSocket is still read, for its pongs, until so many of its operations wait, or so many bytes of them. */
    static final int WAITING_OPERATIONS = 1024;

    static final int WAITING_BYTES = 128 * 1024;
    /** For funds to give a named session to a new connection. */
    static final long UPGRADE_NANOS = 5_000_000_000L;

    /** For what came before a peer's close frame to be answered. */
    static final long CLOSE_NANOS = 5_000_000_000L;
    /** When the gateway stops: how long an idle connection may still bring a request, and a WebSocket wait for its results. */
    static final long STOPPING_NANOS = 200_000_000;

    /** A WebSocket that sends more malformed operations than this within a second is closed. */
    static final int MISTAKES = 100;
    /** At once, in one gateway. */
    static final int LEDGER_SEARCHES = 8;

    /** The same for trades, candles and tickers, which take far less. */
    static final int MARKET_SEARCHES = 64;

    /** In a page of trades or candles. */
    static final int MARKET_ROWS = 1000;

    static final int DEPTH_LEVELS = 10_000;
    static final int MARKET_PAIRS = 1000;

    private Limits() {}

    /** A peer that has yet to read messages with no pings inside gets as long as it would have had for them all. */
    static long allowedSilenceNanos(long silenceNanos, long unsplitBytes) {
        return Math.min(silenceNanos * (1 + Math.ceilDiv(unsplitBytes, UNPINGED_BYTES)), SILENCE_NANOS);
    }
}
