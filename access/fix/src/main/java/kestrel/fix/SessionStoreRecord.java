package kestrel.fix;

/** The records of a session's store. Ordinals are stored. A message starts with its MsgSeqNum and the time in ms. */
enum SessionStoreRecord {
    /** One byte, without a length. */
    PADDING,
    /** Format version, next MsgSeqNum out, accounts, history, origins, and perhaps the last reset's SendingTime. The state is empty here, and the records that follow state all of it again. */
    RESTATEMENT,
    /** Next MsgSeqNum out, the number in up to which all is decided, how the session ended, the state of its table, and where the cursor has moved. */
    PROGRESS,
    /** Partition and short number of a session in funds whose orders are this session's. */
    SENDER,
    /** The number of an incoming message that has had its answer while an earlier one has not. */
    ANSWERED,
    /** A row of the {@link OrderTable}. */
    ROW,
    /** The key of a row that has gone. */
    ROW_GONE,
    SESSION_MESSAGE,
    NOTICE,
    EXECUTION,
    /** A sent order of the {@link OrderTable}. */
    ORDER_SENT,
    /** The key of one that will get no row. */
    SENT_ORDER_GONE,
    /** All of the {@link Delivery}. */
    DELIVERY,
    /** A transient one of the {@link OrderNames}. */
    NAME,
    /** A shard, and the position in its log after which a drop copy's reports start. */
    REPORTS_FROM,
    /** One account of one of the {@link MassScopes}. */
    MASS_SCOPE,
    /** Release 0.5.0's note of an OrigClOrdID, which requests now carry. */
    TARGET_NAME,
    /** One of the {@link kestrel.fix.legacy.EarlierRejects}, or with only its key its end. */
    NAMELESS_REJECT,
    /** One of the {@link QuotedPairs}. */
    QUOTED_PAIR,
    /** As a restatement, but the rows of the {@link OrderTable} stand, and are written again a few in each block. */
    GRADUAL_RESTATEMENT,
    /** They all have been, so the session store may start at that restatement. */
    ROWS_RESTATED,

    // The rest are written only once the venue has the rules of 0.7.0, since a gateway of 0.6.0 cannot load them.

    /** A {@link StoreReader.Baseline}. One comes before the first short record after each restatement, and of each connection. */
    BASELINE,
    /** As {@link #EXECUTION}, with its number, its time and its texts as differences from the baseline. */
    SHORT_EXECUTION,
    /** As {@link #ORDER_SENT}, with the label as a difference from the baseline's, and without the id, which the label gives. */
    SHORT_ORDER_SENT,
    /** As {@link #ROW}, for the order as the last report showed it. It has only the fields that a report lacks. */
    REPORTED_ROW,
    /** As {@link #ROW_GONE}, for the order of the last report. */
    REPORTED_ROW_GONE,
    /** An id that has become the alias of the order of the last report, and is no transient name. */
    REPORTED_ALIAS,
    /** An id that was that order's alias, and the number at which it is retired. */
    REPORTED_ALIAS_RETIRED,

    // And these only once it has the rules of 0.8.0.

    /** An incoming number up to which every message is decided, but for those in the {@link #STILL_OPEN} records that follow. */
    DECIDED_AHEAD,
    /** The number of one of those. */
    STILL_OPEN,
    /** One of the {@link OwedReversals}. */
    REVERSAL_OWED,
    /** The key of one that is owed no longer. */
    REVERSAL_TOLD,
    /** The SendingTime of the last Logon that went on with the session's numbers. */
    LOGON_SENT;

    boolean isMessage() {
        return this == SESSION_MESSAGE || this == NOTICE || this == EXECUTION;
    }
}
