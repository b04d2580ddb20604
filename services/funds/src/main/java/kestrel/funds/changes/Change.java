package kestrel.funds.changes;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.UnknownFormatException;

/**
 * The records of a batch's body, each of which starts with its ordinal. Ordinals are stored, so new ones go last.
 * Sessions, orders, balances and batches are named by their slots.
 */
public enum Change {
    /** Format version, venue. */
    CONFIGURED(0),
    /** Key tag, session id, epoch. */
    ATTACHED(3),
    /** Session. */
    CLOSED(1),
    /** Session. */
    EVICTED(1),
    /** Session, the number up to which its answers go. */
    FORGOTTEN(2),
    /** Shard, whose slice holds the request next. Low shards have the one-byte form {@link #FIRST_SHARD_CODE}. */
    ACCEPTED(1),
    /** Session, first number, reason, count. */
    DENIED(4),
    /** Order. */
    RESERVE_USED(1),
    /** Order, price, lots, fee. */
    FILLED(4),
    /** Shard, asset, units: a fee that another partition's account paid. */
    FEE_COLLECTED(3),
    /** Order, units. */
    RELEASED(2),
    /** Order, which releases what its confirmed terms need. */
    ENDED(1),
    /** Order, units released. */
    ENDED_RELEASING(2),
    /** Order, whether the replace held a lock, price and total (both zero if it failed). */
    REPLACE_ENDED(4),
    /** Shard, balance, units released. */
    ORPHANED_REPLACE_ENDED(3),
    /** Shard, stamp as a difference from the batch's previous one, requests, trades. Follows the entry's changes. */
    RESULTS_APPLIED(4),
    /** Lane, balance, units. */
    POSTED(3),
    /** Lane, trades or transfers. Follows the entry's postings. */
    LEDGER_APPLIED(2),
    /** Batch id, content hash, the id of the operator's key. Precedes each chunk's rows. */
    CHUNK_STARTED(0),
    /** Batch, count: the next transfers in the transfer lane's slice. */
    TRANSFERRED(2),
    /** Batch, reason. */
    TRANSFER_FAILED(2),
    /** The transfer lane's slice holds the operation next, with its key's id. Follows the venue that it made. */
    OPERATED(0),
    /** Key tag, operation id, the venue version made or zero. */
    DECIDED(3),
    /** Session, number, how many removals a mass cancel sent. Follows them. */
    MASS_CANCELLED(3),
    /** Account, client order id, and the five words of a request marked once that was finished as it was answered. Up to release 0.6.0. */
    RECEIPT_KEPT(7),
    /** Receipt of a cancel or replace that was accepted under the rules up to 0.6.0, outcome. */
    REQUEST_FINISHED(2),
    /** Order marked once, outcome, price, total. Precedes its end. */
    ORDER_FINISHED(4),
    /** A date, by which every finished receipt had finished. Up to release 0.2.0. */
    RECEIPTS_DATED(1),
    /** How many of the oldest. Up to release 0.2.0. */
    RECEIPTS_DROPPED(1),
    /** Order, time, trade sequence number, whether it was the maker, price, lots, fee. Follows its fill. */
    FILL_NOTED(7),
    /** Tracked order, label. */
    RENAMED(0),
    /** Key tag, name, account, milliseconds. */
    TIMER_STARTED(4),
    /** Timer, which is forgotten. */
    TIMER_STOPPED(1),
    /** Key tag, name, writer. */
    TAPE_OPENED(3),
    /** Session store, bytes. */
    TAPE_APPENDED(0),
    /** Session store, its start. */
    TAPE_SEALED(2),
    /** Session store. */
    TAPE_REMOVED(1),
    /** The version of the rules that hold from here. Every lane's slice starts with it too. */
    RULES_BEGUN(1),
    /** Order, the tag of the key whose share it takes. Follows its acceptance. */
    ORDER_CHARGED(2),
    /** Session store, the time, whether its session is idle. */
    TAPE_USED(3),
    /** Session store, which goes to make room. */
    TAPE_EVICTED(1),
    /** How many of the oldest finished receipts, and their date. */
    RECEIPTS_FILED(2),
    /** The oldest page of filed receipts. */
    RECEIPT_PAGE_DROPPED(0),
    /** Timer, the id of the session that set it or zero. Up to release 0.5.0. */
    TIMER_BOUND(2),
    /** Session, account. */
    FENCE_RAISED(2),
    /** Session. */
    FENCE_LIFTED(1),
    /** Session, key tag. */
    KEY_NUMBERED(2),
    /** Number. */
    KEY_NUMBER_FREED(1),
    /** Whether the pending reversal was carried out, by partition 0. Otherwise it was declined. */
    REVERSAL_ENDED(1),
    /** Batch, whose next row is of another partition's account. */
    ROW_PASSED(1),
    /** Batch, block, the two halves of its digest so far, key tag. Follows its rows. */
    ROWS_DIGESTED(5),
    /** Order, the five words of a sending, whether it is its source's newest. Of release 0.5.0, like the next two. */
    REPLACE_NOTED(7),
    /** Account, pair (signed), the same six, date. */
    MASS_CANCEL_NOTED(9),
    /** The slot of such a note. */
    MASS_CANCEL_FORGOTTEN(1),
    /** The history that a restore began, and the time at which a leader first ran in it. */
    HISTORY_SERVED(2),
    /** Account, whose orders a freeze has all had removed. */
    CLEARED(1),
    /** Asset, units of room for deposits that another partition has handed over. */
    ROOM_RECEIVED(2),
    /** Receipt, its request's origin. Follows the change that made the receipt. Up to release 0.6.0, like the next. */
    ORIGIN_NOTED(2),
    /** Receipt of an order, the check of its name. Follows its acceptance. */
    NAME_NOTED(2),
    /** Key tag, date: the key has been given another step of receipts. */
    RECEIPTS_COUNTED(2),
    /** Timer, its generation, its milliseconds or how it has ended, the id of a session that has started it or zero. */
    TIMER_ADVANCED(4),
    /** A FIX session's hash, the sequence of its replace or mass cancel, date. Of 0.6.0-SNAPSHOT. */
    SEQUENCE_NOTED(3),
    /** A session's hash, and the account, pair (signed), time and date of its mass cancel marked once. */
    CUTOFF_NOTED(5),
    /** Shard, whose slice holds a prompt. */
    PROMPTED(1),
    /** Pair, its phase, the end of its pause or zero. */
    PHASE_NOTED(3),
    /** A shard's {@link kestrel.protocol.LadderChange}, without the levels that ended. */
    LADDER_CHANGED(0),
    /** A ladder's stand-in, the level's side and price, the trade's price, lots, fee. */
    LEVEL_FILLED(6),
    /** A {@link kestrel.protocol.ValueLimit}, which every shard's slice holds too. */
    VALUE_LIMIT_SENT(5),
    /** Account, asset, the shard that has set the limit. */
    VALUE_LIMIT_ANSWERED(3),
    /** Account, asset, the value of a level's fill, its time. Of 0.6.0-SNAPSHOT. */
    VALUE_COUNTED(4),
    /** The key that has had an account quote a pair for the first time, in a table that is over half full. */
    QUOTER_CHARGED(1),
    /** A key's tag, and then as {@link #SEQUENCE_NOTED}. */
    KEYS_SEQUENCE_NOTED(4),
    /** As {@link #VALUE_COUNTED}, and then the time up to which funds has every shard's fills. */
    VALUE_COUNTED_IN_ANY_ORDER(5),
    /** Account, asset, and the key that has set a new limit by value, in a table that is half full. */
    VALUE_LIMIT_CHARGED(3),
    /** The key that opens one of the last accounts for which there is room. */
    ACCOUNT_CHARGED(1),
    /** The key whose deposit or order may open one of the last balances, the account, the asset. */
    BALANCE_CHARGED(3),
    /** Session store, the length up to which room is kept for it. */
    TAPE_CLAIMED(2),
    /** Order, its {@link kestrel.protocol.Conditions#trigger} or zero once it is triggered, and the limit with which it enters or zero. */
    STOP_SET(3),
    /** Shard, account, asset, units (signed): what a maker gets as a rebate, or the fee account pays. */
    REBATED(4),
    /** A key's tag, the id of its call, and how many more rows or orders that has dealt with. */
    CALL_COUNTED(3),
    /** The next record of the payout log. */
    PAYOUTS_READ(0),
    /** The serial number of an owed payout, which the transfer lane's slice holds next. */
    REBOOKED(0),
    /** Batch, whose next row is a payout that has been rebooked. */
    ROW_REBOOKED(1),
    /** The origin of the request that is accepted next, which shards need not have, as a difference from the batch's previous one. */
    IDENTIFIED(1),
    /** The same for an order, and then the check of its name, in four bytes. */
    IDENTIFIED_AND_NAMED(0),
    /** Order, outcome: {@link #ORDER_FINISHED} with the terms that its shard last confirmed, and then {@link #ENDED}. */
    FINISHED_AND_ENDED(2),
    /** As {@link #RECEIPT_KEPT}, and then the origin, for the ring of receipts. */
    RECEIPT_ADDED(8),
    /** How many words before the ring's end a pending receipt lies, and its outcome. */
    RECEIPT_FINISHED(2),
    /** A date, by which all in the ring had been written. */
    RING_DATED(1),
    /** The ring's oldest page. */
    RING_PAGE_DROPPED(0),
    /** As {@link #TRANSFER_FAILED}, and then the row's account. The witness is to be told of it. */
    TRANSFER_FAILED_ON_RECORD(3),
    /** The number of a setting, and its {@link kestrel.protocol.ValueLimit}, as the first shard answered it. */
    NUMBERED_LIMIT_SET(6),
    /** A shard, and the number of the setting that it has answered. */
    NUMBERED_LIMIT_ANSWERED(2),
    /** As {@link #VALUE_COUNTED_IN_ANY_ORDER}, for another partition's account. */
    OTHERS_VALUE_COUNTED(5),
    /** Pair, and when its resting stops want a prompt, or zero once one has been sent. */
    REST_NOTED(2),
    /** Batch, and its next row as a payout: one that an operator books by hand, and that its account cannot cover yet. */
    BOOKING_OWED(0);

    /** Of the body, the snapshot and the layout of the tables, which slots depend on. */
    public static final int FORMAT_VERSION = 1;

    /** A first byte from this up means {@link #ACCEPTED}, on the shard that is the difference. */
    public static final int FIRST_SHARD_CODE = 64;

    static final int MAX_NUMBERS = 9;

    /** A first byte that is followed by how far the ordinal lies beyond it. */
    private static final int ESCAPE = FIRST_SHARD_CODE - 1;

    private static final Change[] VALUES = values();

    /** How many varints follow the first byte. Zero for the records that hold text. */
    final int numbers;

    Change(int numbers) {
        this.numbers = numbers;
    }

    public Encoder start(Encoder body) {
        return ordinal() < ESCAPE ? body.u8(ordinal()) : body.u8(ESCAPE).varint(ordinal() - ESCAPE);
    }

    /** The record that starts with a byte below {@link #FIRST_SHARD_CODE}, which the caller has taken. */
    public static Change read(int firstByte, Decoder body) {
        long code = firstByte < ESCAPE ? firstByte : (long) ESCAPE + body.count();
        if (code >= VALUES.length) {
            throw UnknownFormatException.ofCode("record", code, "the funds log");
        }
        return VALUES[(int) code];
    }
}
