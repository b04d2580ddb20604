package kestrel.history;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.RetireBatch;

/**
 * A query of the ledger, a shard's log or a funds log, such as an account's statement or one order's history. It is
 * answered a {@link Page} at a time.
 *
 * @param owner an account, or for {@link Topic#TRADE} a pair
 * @param id a client order id, or a trade's number
 * @param fromStamp of the first entry wanted, or in the ledger the time of the first record
 * @param toStamp just after the last
 * @param endStamp no entry of the ledger is read from here on. Up to here, any may hold a long uncross's trades from before {@code toStamp}
 * @param accounts only for {@link Topic#FEED}, {@link Topic#GAP} and {@link Topic#EVENTS}
 * @param position where the search goes on from: zero, and then each page's {@link Page#next}
 * @param keyId of the client that it is for, whose turns it takes. It is empty if a tool or a process asks for itself
 */
public record Search(
        Topic topic,
        long owner,
        long id,
        long fromStamp,
        long toStamp,
        long endStamp,
        Accounts accounts,
        long position,
        String keyId) {
    public enum Topic {
        /** Every record that posts to the account. */
        ACCOUNT,
        /** The same, with what the account held before {@code fromStamp}. */
        STATEMENT,
        /** The order's trades. A shard's log gives every entry that mentions the order, and a funds log every such slice. */
        ORDER,
        TRADE,
        OPERATIONS,
        /** The accounts' trades, transfers and reversals, and every pair's changes. */
        FEED,
        /** See {@link Search#latest}. */
        LATEST,
        /** The same by entries' stamps, as a cursor counts, and in small pages, since a gateway's own thread reads them. */
        GAP,
        /** The retirements of a batch of transfers. The owner and the id are the halves of its id's digest. */
        RETIRED_BATCH,
        /** Of a funds log: all slices of the lane that the id names. */
        SLICES,
        /** Of a shard: the bytes of its latest {@link Checkpoints checkpoint} before {@code toStamp}. */
        CHECKPOINT,
        /** Of a shard: the entries that have events of the accounts, until they fill as many bytes as the id says. */
        EVENTS,
        /** See {@link Search#closed}. */
        CLOSED,
        /** See {@link Search#placeAfter}. Release 0.7.0 does not know it. */
        PLACE;

        boolean hasAccounts() {
            return this == FEED || this == GAP || this == EVENTS;
        }
    }

    /** How long a gateway waits for a page of an account's fills or closed orders. */
    public static final long ACCOUNT_PATIENCE_NANOS = 5_000_000_000L;

    /** With more accounts than this, reading a stretch whole is as quick as looking each up. */
    private static final int MAX_LOOKED_UP = 256;

    /** The id of a {@link Topic#FEED} that needs no marks, and of {@link Topic#OPERATIONS} for reversals alone. 0.7.0 ignores it, and gives more. */
    private static final long LESS = 1;

    private Search(
            Topic topic,
            long owner,
            long id,
            long fromStamp,
            long toStamp,
            long endStamp,
            Accounts accounts,
            long position) {
        this(topic, owner, id, fromStamp, toStamp, endStamp, accounts, position, "");
    }

    /** Over all time. */
    public static Search of(Topic topic, long owner, long id) {
        return new Search(topic, owner, id, 0, Long.MAX_VALUE, Long.MAX_VALUE, Accounts.none(), 0);
    }

    /**
     * Its pages mark each gap in the ledger with an {@link Page.Found#isGap empty entry}, and go on after it. A member of 0.6.0 cannot
     * read such a mark, and asks from stamp zero.
     */
    static Search retirementsOf(RetireBatch.Digest id) {
        return of(Topic.RETIRED_BATCH, id.high(), id.low()).between(1, Long.MAX_VALUE);
    }

    public static Search gapOf(Accounts accounts) {
        return new Search(Topic.GAP, 0, 0, 0, Long.MAX_VALUE, Long.MAX_VALUE, accounts, 0);
    }

    public static Search feedOf(Accounts accounts) {
        return new Search(Topic.FEED, 0, 0, 0, Long.MAX_VALUE, Long.MAX_VALUE, accounts, 0);
    }

    /** The same for the post-trade feed, which shows a reversal as a record, and so does not have its trade marked. */
    public static Search postTrade(Accounts accounts) {
        return new Search(Topic.FEED, 0, LESS, 0, Long.MAX_VALUE, Long.MAX_VALUE, accounts, 0);
    }

    /** Read its pages with {@link Page#reversals}. */
    public static Search reversals() {
        return of(Topic.OPERATIONS, 0, LESS);
    }

    /**
     * The account's latest trades, newest first, each as an entry of its own. If the search names a key, its page may end early. None
     * of the remaining trades then has a later stamp than its {@link Page#next}.
     *
     * @param newestStamp of the first entry to look at
     * @param skipped how many to leave out at the start
     */
    public static Search latest(long account, int count, long newestStamp, long skipped, long toStamp) {
        return new Search(Topic.LATEST, account, count, newestStamp, toStamp, toStamp, Accounts.none(), skipped);
    }

    /** Of a shard: the cursor from which a stream gives all that follows a stamp, as the page's only entry. It has none if that is trimmed. */
    public static Search placeAfter(long stamp) {
        return of(Topic.PLACE, 0, 0).before(stamp + 1);
    }

    public static Search eventsOf(Accounts accounts, int fullBytes) {
        return new Search(Topic.EVENTS, 0, fullBytes, 0, Long.MAX_VALUE, Long.MAX_VALUE, accounts, 0);
    }

    /**
     * Of a shard: about so many of the account's closed orders, newest first, each as an entry of its own. The page has all from the
     * stamp that is its {@link Page#next} on.
     *
     * @param pair or {@link Request#ALL_PAIRS}
     */
    public static Search closed(long account, int pair, int count, long newestStamp, long toStamp) {
        return new Search(Topic.CLOSED, account, count, newestStamp, toStamp, toStamp, Accounts.none(), pair + 1L);
    }

    /** Whether programs follow it as it grows. Such a search waits for none of the others. */
    boolean isFeed() {
        return topic == Topic.EVENTS || (topic == Topic.FEED && id == LESS);
    }

    boolean isOfReversals() {
        return topic == Topic.OPERATIONS && id == LESS;
    }

    boolean marksReversed() {
        return !isFeed() && topic != Topic.GAP && topic != Topic.RETIRED_BATCH;
    }

    static boolean areMany(Accounts accounts) {
        return accounts.slices().stream()
                        .mapToLong(slice -> Math.min(slice.last() - slice.first(), MAX_LOOKED_UP) + 1)
                        .sum()
                > MAX_LOOKED_UP;
    }

    /** See {@link #retirementsOf}. */
    boolean marksGaps() {
        return topic == Topic.RETIRED_BATCH && fromStamp > 0;
    }

    /** For {@link Topic#CLOSED}. */
    boolean wants(int pair) {
        return position == Request.ALL_PAIRS + 1 || position == pair + 1;
    }

    public Search between(long from, long to) {
        return new Search(topic, owner, id, from, to, topic == Topic.GAP ? to : endStamp, accounts, position, keyId);
    }

    /** As if the log ended just before this stamp. */
    public Search before(long stamp) {
        return new Search(
                topic,
                owner,
                id,
                fromStamp,
                Math.min(toStamp, stamp),
                Math.min(endStamp, stamp),
                accounts,
                position,
                keyId);
    }

    public Search from(long next) {
        return new Search(topic, owner, id, fromStamp, toStamp, endStamp, accounts, next, keyId);
    }

    public Search forKey(String key) {
        return new Search(topic, owner, id, fromStamp, toStamp, endStamp, accounts, position, key);
    }

    public void write(Encoder out) {
        out.code(topic).varint(owner).varint(id).i64(fromStamp).i64(toStamp).i64(endStamp);
        if (topic.hasAccounts()) {
            accounts.write(out);
        }
        out.varint(position);
        writeKey(keyId, out);
    }

    /** At the very end of a question, where 0.7.0 neither writes nor reads anything. */
    static void writeKey(String keyId, Encoder out) {
        if (!keyId.isEmpty()) {
            out.text(keyId);
        }
    }

    static String readKey(Decoder in) {
        return in.hasRemaining() ? in.text() : "";
    }

    static Search read(Decoder in) {
        Topic topic = in.code(Topic.values());
        return new Search(
                topic,
                in.varint(),
                in.varint(),
                in.i64(),
                in.i64(),
                in.i64(),
                topic.hasAccounts() ? Accounts.read(in) : Accounts.none(),
                in.varint(),
                readKey(in));
    }
}
