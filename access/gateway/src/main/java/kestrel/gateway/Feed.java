package kestrel.gateway;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a shard's log, shared by its <em>members</em>: the subscriptions that are exactly at its position. A
 * subscription that is further on waits as a <em>joiner</em>, and becomes a member only when the stream arrives at its
 * position with its checksum. So no cursor can cause a gap or a repeat.
 */
final class Feed {
    private static final int FEW_SLICES = 32;

    final int shard;
    final Backend.ShardStream stream;
    /** Only a live feed has one. */
    private final @Nullable Tail tail;

    /** A congested member that the feed waits for, because it is the only one. */
    @Nullable
    Subscription blocker;
    /** Set on a feed that replays to one subscription. */
    private @Nullable Subscription soleMember;

    /** Of its members alone, while they are few, or the whole index has a crowd of others for the same accounts. It is dropped when one joins. */
    @Nullable
    SubscriptionIndex ownIndex;

    /**
     * All that have been members of a catch-up feed, while their slices are few. Its lookups then stay in the processor's cache, where
     * those in a crowd's whole index would take most of its time.
     */
    @Nullable
    List<Subscription> fewMembers;

    private int joinedSlices;

    /** How many of others' slices lookups have passed over, since the index that they use last changed. */
    long passedSlices;

    /** The position is repeated here, so that ordering a crowd of joiners reads nothing else. */
    private record Joiner(long position, Subscription subscription) implements Comparable<Joiner> {
        @Override
        public int compareTo(Joiner other) {
            return Long.compare(position, other.position);
        }
    }

    private final PriorityQueue<Joiner> joiners = new PriorityQueue<>();
    private int members;

    // Where the stream was before its latest entry.
    long positionBefore;
    int chainBefore;
    long stampBefore;

    Feed(int shard, Backend.ShardStream stream) {
        this(shard, stream, null);
    }

    Feed(int shard, Backend.ShardStream stream, @Nullable Tail tail) {
        this.tail = tail;
        fewMembers = null;
        this.shard = shard;
        this.stream = stream;
    }

    int users() {
        return members + joiners.size();
    }

    void useIndex(@Nullable SubscriptionIndex ofMembers) {
        ownIndex = ofMembers;
        passedSlices = 0;
    }

    /** For a feed that will have no other member. */
    void joinAlone(Subscription member, SubscriptionIndex ofItAlone) {
        join(member);
        useIndex(ofItAlone);
        soleMember = member;
    }

    /** For an event that concerns everyone. A replay must not look through the whole crowd for its one member. */
    List<Subscription> membersAmong(Set<Subscription> all) {
        return (soleMember == null ? all : Set.of(soleMember))
                .stream().filter(any -> any.feeds[shard] == this).toList();
    }

    void advance(ReportCursor cursor) {
        cursor.advance(shard, stream.position(), stream.chain(), stream.stamp());
    }

    @Nullable
    Decoder next() {
        positionBefore = stream.position();
        chainBefore = stream.chain();
        stampBefore = stream.stamp();
        Decoder entry = stream.next();
        if (entry != null && tail != null) {
            tail.keep(this, entry);
        }
        return entry;
    }

    /** The latest entry has something for the account. */
    void concerns(long account) {
        if (tail != null) {
            tail.mention(account);
        }
    }

    /** The latest entry may have something for any account. */
    void concernsEveryone() {
        if (tail != null) {
            tail.mentionEveryone();
        }
    }

    boolean readsTail() {
        return stream instanceof Tail.Reading;
    }

    /** The subscription must not be behind the stream. */
    void join(Subscription subscription) {
        if (subscription.cursor.position(shard) > stream.position()) {
            joiners.add(new Joiner(subscription.cursor.position(shard), subscription));
        } else {
            admit(subscription);
        }
    }

    void admitJoiners() {
        while (!joiners.isEmpty() && joiners.element().position <= stream.position()) {
            admit(joiners.remove().subscription);
        }
    }

    private void admit(Subscription joiner) {
        if (joiner.closed) {
            return;
        }
        if (joiner.cursor.position(shard) == stream.position() && joiner.cursor.chain(shard) == stream.chain()) {
            joiner.feeds[shard] = this;
            members++;
            joinedSlices += joiner.accounts.slices().size();
            fewMembers = joinedSlices > FEW_SLICES ? null : fewMembers;
            if (fewMembers != null) {
                fewMembers.add(joiner);
            }
            useIndex(null);
        } else {
            joiner.sink.onExpired(shard);
        }
    }

    void leave(Subscription member) {
        advance(member.cursor);
        remove(member);
    }

    /** For a member that is to have none of the latest entry. */
    void leaveBeforeEntry(Subscription member) {
        member.cursor.advance(shard, positionBefore, chainBefore, stampBefore);
        remove(member);
    }

    private void remove(Subscription member) {
        member.feeds[shard] = null;
        members--;
        blocker = blocker == member ? null : blocker;
    }

    void removeClosed() {
        joiners.removeIf(joiner -> joiner.subscription.closed);
        if (ownIndex != null) {
            ownIndex.removeClosed();
        }
    }

    /** Closes the stream, and moves its users to {@code unplaced}. */
    void disband(SequencedSet<Subscription> all, List<Subscription> unplaced) {
        // Those that catch up are mostly the newest.
        for (Iterator<Subscription> each = all.reversed().iterator(); members > 0; ) {
            Subscription subscription = each.next();
            if (subscription.feeds[shard] == this) {
                leave(subscription);
                unplaced.add(subscription);
            }
        }
        joiners.forEach(joiner -> unplaced.add(joiner.subscription));
        joiners.clear();
        stream.close();
    }
}
