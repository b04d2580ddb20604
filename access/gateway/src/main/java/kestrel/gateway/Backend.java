package kestrel.gateway;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/** What a gateway needs from the rest of the cluster. */
interface Backend extends Agent {
    interface Listener {
        /** A connection id, then what funds has for that connection. */
        void onReply(int partition, Decoder message);

        /** A new link or term reaches the partition's leader. What was sent before may be lost. */
        void onLeader(int partition);
    }

    /** One reading of a shard's log, from whichever copy has it. */
    interface ShardStream {
        /** Whether the position is known, which for a stream from the log's end takes an answer from a copy. */
        boolean isOpen();

        boolean isReachable();

        /** No copy has what follows the position. */
        boolean isExpired();

        /** It is expired for its age, and not for being false. */
        default boolean isTrimmed() {
            return false;
        }

        /** As {@link ReportCursor#stamp}, for the position. Straight after {@link #next} has given an entry, it is that entry's. */
        default long stamp() {
            return 0;
        }

        /** About how much has arrived that {@link #next} has yet to give. */
        long waitingBytes();

        /** The next entry's payload, or null for now. The stream is then after that entry. */
        @Nullable
        Decoder next();

        long position();

        int chain();

        /** Every entry with a stamp up to this one lies before the position. */
        long watermark();

        void close();
    }

    void start(Listener listener);

    /** Null until a funds member has told it. */
    @Nullable
    Venue venue();

    boolean reachesFunds(int partition);

    boolean reachesLedger();

    /** Of so many, the one whose clients this gateway is meant for, or {@code Dedicated.NONE}. */
    int dedicatedPartition(int partitions);

    /** Asks a few how they are, unless they have yet to answer the last question. See {@link LogReachability}. */
    void askOtherGateways(BiConsumer<String, Standing> onAnswer);

    void answerOtherGateways(Supplier<Standing> own);

    /**
     * Asks each member of the first partition whether {@link #venue} is up to date, unless it has yet to answer the last
     * question. {@code vouched} runs for each that says so.
     */
    void askToVouch(Runnable vouched);

    /** Whether the cluster file has the partition, which the listing may not have yet. */
    default boolean knowsPartition(int partition) {
        return false;
    }

    /** Drops the message unless {@link #reachesFunds}. */
    void send(int partition, Encoder message);

    long unsentBytes(int partition);

    /** Drops what is unsent. Clients send it again once the partition has a leader. */
    void hangUpOnLeader(int partition);

    /**
     * Says, by a bit for each, which partitions' accounts have subscribers. From each stream's next entry on, events of
     * other accounts may be left out.
     */
    default void wantPartitions(long partitions) {}

    /** Asks one of settlement's twins, the next after each failure. The page is null if that one cannot answer now. */
    default void searchLedger(Search search, int failures, Consumer<@Nullable Page> page) {
        page.accept(null);
    }

    /** The same, for a shard's log. */
    default void searchShard(int shard, Search search, int failures, Consumer<@Nullable Page> page) {
        page.accept(Page.NONE);
    }

    ShardStream openAtEnd(int shard);

    /** The place is a client's word. If it is false, the stream expires without giving an entry. */
    ShardStream openAt(int shard, long position, int chain);
}
