package kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import kestrel.platform.Platform;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.Accounts;
import org.jspecify.annotations.Nullable;

/** A session's {@link Attachment} to each funds partition, and which of them it must have before it can serve. */
final class Attachments {
    /** By partition. */
    final List<Attachment> all = new ArrayList<>();

    private final Platform platform;
    private final int window;
    private final boolean inOrder;
    private final OptionalLong rank;
    private final @Nullable Accounts needed;
    /** With no earlier run whose requests must be answered first, it need not wait for a partition that is away. */
    private final boolean isNewSession;

    /** Whether they wait for the firm. See {@link ClientOptions#awaitsFirm}. */
    private boolean areHeld;

    /** Whether they have had all the ranks that they need, so that the firm's logon has been answered. */
    private boolean haveRanks;

    Attachments(Platform platform, ClientOptions options) {
        areHeld = options.awaitsFirm;
        this.platform = platform;
        window = options.window;
        inOrder = options.inOrder;
        rank = options.rank;
        needed = options.needed;
        isNewSession = options.checkpoint == null && options.session.isEmpty();
    }

    Attachment newAttachment(int partition, long session) {
        Attachment made = new Attachment(
                partition, session, window, inOrder, rank.orElseGet(platform::wallMicros), platform.random());
        if (rank.isPresent()) {
            made.neverTakeOver();
        }
        if (areHeld) {
            made.hold();
        }
        if (haveRanks) {
            made.takeNoRank();
        }
        return made;
    }

    /** Adds one for each partition of the listing that has none. */
    void addFor(Listing listing, long session) {
        while (all.size() < listing.partitions()) {
            Attachment added = newAttachment(all.size(), session);
            if (all.size() >= listing.firstPartitions()) {
                added.descendFrom(all.get(listing.splits().get(all.size() - listing.firstPartitions())));
            }
            all.add(added);
        }
    }

    /** For a partition that a gateway's frame names. */
    Attachment named(int partition) {
        if (partition >= all.size()) {
            throw new MalformedException("unknown partition " + partition);
        }
        return all.get(partition);
    }

    /** Whether the client can be ready. */
    boolean areStarted(PartitionOutages outages, Listing listing) {
        return holdsForNeeded(Attachment::isStarted, outages, listing);
    }

    /** Whether they wait only for the firm. Where a leader gives no ranks they stop waiting, and attach as any client does. */
    boolean areRanked(PartitionOutages outages, Listing listing) {
        if (areHeld && all.stream().anyMatch(each -> each.rank() == 0)) {
            release(0);
        }
        if (areHeld && !haveRanks && holdsForNeeded(Attachment::isRankedAndHeld, outages, listing)) {
            haveRanks = true;
            all.forEach(Attachment::takeNoRank);
        }
        return areHeld && haveRanks;
    }

    /** Returns false if they were not held. */
    boolean release() {
        boolean wereHeld = areHeld;
        if (wereHeld) {
            release(all.stream().mapToLong(Attachment::rank).max().orElseThrow());
        }
        return wereHeld;
    }

    private void release(long highestRank) {
        areHeld = false;
        all.forEach(each -> each.release(highestRank));
    }

    private boolean holdsForNeeded(Predicate<Attachment> test, PartitionOutages outages, Listing listing) {
        for (int partition = 0; partition < all.size(); partition++) {
            Attachment each = all.get(partition);
            if (!test.test(each) && !(outages.isAway(each) && canDoWithout(partition, listing))) {
                return false;
            }
        }
        return true;
    }

    void onReady() {
        if (!isNewSession) {
            all.forEach(Attachment::onReady);
        }
    }

    /** See {@link Attachment#vouchForLate}. */
    void vouchForLate() {
        if (needed != null) {
            Attachment.vouchForLate(all);
        }
    }

    /** For a ready client. Where the session may still be an earlier client's, what is read could be outdated by that one's requests. */
    boolean mayCall(int partition) {
        return needed == null || partition >= all.size() || all.get(partition).isStarted();
    }

    int openRequests() {
        int count = 0;
        for (int i = 0; i < all.size(); i++) {
            count += all.get(i).window.open();
        }
        return count;
    }

    long heldBytes() {
        long bytes = 0;
        for (int i = 0; i < all.size(); i++) {
            bytes += all.get(i).window.heldBytes();
        }
        return bytes;
    }

    private boolean canDoWithout(int partition, Listing listing) {
        return isNewSession || (needed != null && !needed.mayBeIn(partition, listing));
    }
}
