package kestrel.funds;

/**
 * The records of a batch's body, each of which starts with its ordinal. Ordinals are stored, so new ones go last.
 * Sessions, orders, balances and batches are named by their slots.
 */
enum Change {
    /** Format version, venue. */
    CONFIGURED,
    /** Key tag, session id, epoch. */
    ATTACHED,
    /** Session. */
    CLOSED,
    /** Session. */
    EVICTED,
    /** Session, the number up to which its answers go. */
    FORGOTTEN,
    /** Shard, whose slice holds the request next. Low shards have the one-byte form {@link #FIRST_SHARD_CODE}. */
    ACCEPTED,
    /** Session, first number, reason, count. */
    DENIED,
    /** Order. */
    RESERVE_USED,
    /** Order, price, lots, fee. */
    FILLED,
    /** Shard, asset, units: a fee that another partition's account paid. */
    FEE_COLLECTED,
    /** Order, units. */
    RELEASED,
    /** Order, which releases what its confirmed terms need. */
    ENDED,
    /** Order, units released. */
    ENDED_RELEASING,
    /** Order, whether the replace held a lock, price (zero if it failed), then if it did not the total. */
    REPLACE_ENDED,
    /** Shard, balance, units released. */
    ORPHANED_REPLACE_ENDED,
    /** Shard, stamp as a difference from the batch's previous one, requests, trades. Follows the entry's changes. */
    RESULTS_APPLIED,
    /** Shard, balance, units. */
    POSTED,
    /** Lane, trades or transfers. Follows the entry's postings. */
    LEDGER_APPLIED,
    /** Batch id, content hash, the id of the operator's key. Precedes each chunk's rows. */
    CHUNK_STARTED,
    /** Batch, count: the next transfers in the transfer lane's slice. */
    TRANSFERRED,
    /** Batch, reason. */
    TRANSFER_FAILED;

    /** Of the body, the snapshot and the layout of the tables, which slots depend on. */
    static final int FORMAT_VERSION = 1;

    /** A first byte from this up means {@link #ACCEPTED}, on the shard that is the difference. */
    static final int FIRST_SHARD_CODE = 64;
}
