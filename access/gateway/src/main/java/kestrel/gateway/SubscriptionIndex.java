package kestrel.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.client.Accounts;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subscriptions of an account, in time that grows with their number and the logarithm of all the rest. Slices
 * are grouped by modulus and residue, and each group is an interval tree laid out in a sorted array. So a lookup meets no
 * slice that lacks the account. It does visit every modulus, and {@link SliceShares} bounds those.
 */
final class SubscriptionIndex {
    /** So few slices are quicker to compare all at once, without the branches of a search. */
    private static final int FEW_SLICES = 16;

    /** To index a slice takes about as long as to pass over it so many times. */
    private static final int PASSES_PER_SORT = 8;

    private static final Comparator<Accounts.Slice> BY_GROUP_THEN_FIRST = Comparator.comparingInt(
                    Accounts.Slice::modulus)
            .thenComparingInt(Accounts.Slice::residue)
            .thenComparingLong(Accounts.Slice::first);

    private record Item(long first, long last, Subscription subscription) {}

    private record Modulus(int value, Int2ObjectHashMap<Group> residues) {}

    /** A reusable list of what one lookup found. */
    static final class Matches {
        Subscription[] found = new Subscription[4];
        int count;
        /** The slices that it looked at, as a measure of its work. */
        int considered;

        private void add(Subscription subscription) {
            if (count == found.length) {
                found = Arrays.copyOf(found, count * 2);
            }
            found[count++] = subscription;
        }
    }

    private final List<Modulus> moduli = new ArrayList<>();
    /** Counts lookups. A feed's own index counts on the whole one's, since they mark the same subscriptions. */
    private final SubscriptionIndex whole;

    private long lookups;
    private int slices;

    /** The one group, while all slices are plain ranges. */
    private @Nullable Group onlyGroup;

    SubscriptionIndex() {
        whole = this;
    }

    private SubscriptionIndex(SubscriptionIndex whole) {
        this.whole = whole;
    }

    /** For a feed whose only member this is. */
    SubscriptionIndex of(Subscription member) {
        SubscriptionIndex own = new SubscriptionIndex(this);
        own.add(member);
        return own;
    }

    void add(Subscription subscription) {
        for (Accounts.Slice slice : joined(subscription.accounts)) {
            add(slice.modulus(), slice.residue(), new Item(slice.first(), slice.last(), subscription));
        }
        noteOnlyGroup();
    }

    private void add(int modulus, int residue, Item item) {
        modulusFor(modulus)
                .residues
                .computeIfAbsent(residue, _ -> new Group())
                .added
                .add(item);
        slices++;
    }

    /** Lookups already skip closed subscriptions, which have no feeds, so this can wait for a batch of them. */
    void removeClosed() {
        for (Modulus modulus : moduli) {
            for (Iterator<Group> groups = modulus.residues.values().iterator(); groups.hasNext(); ) {
                Group group = groups.next();
                slices -= group.removeClosed();
                if (group.count == 0) {
                    groups.remove();
                }
            }
        }
        moduli.removeIf(modulus -> modulus.residues.isEmpty());
        noteOnlyGroup();
    }

    /**
     * Each subscription once, and only those that the feed serves. Once passing over the others has cost as much as it takes to
     * index the feed's members apart, that is done.
     */
    void find(long account, Feed feed, Matches matches) {
        matches.count = 0;
        matches.considered = 0;
        lookups++;
        feed.concerns(account);
        if (feed.ownIndex == null && feed.fewMembers != null) {
            SubscriptionIndex own = new SubscriptionIndex(this);
            feed.fewMembers.forEach(own::add);
            feed.useIndex(own);
        }
        (feed.ownIndex == null ? this : feed.ownIndex).search(account, feed, matches);
        int passed = matches.considered - matches.count;
        if (passed > FEW_SLICES) {
            feed.passedSlices += passed;
            if (feed.passedSlices > (long) PASSES_PER_SORT * slices) {
                feed.useIndex(ofMembers(feed));
            }
        }
    }

    private SubscriptionIndex ofMembers(Feed feed) {
        SubscriptionIndex own = new SubscriptionIndex(this);
        for (Modulus modulus : moduli) {
            modulus.residues.forEach((residue, group) -> group.items()
                    .filter(item -> item.subscription.feeds[feed.shard] == feed)
                    .forEach(item -> own.add(modulus.value, residue, item)));
        }
        own.noteOnlyGroup();
        return own;
    }

    private void search(long account, Feed feed, Matches matches) {
        if (onlyGroup != null) {
            onlyGroup.find(account, feed, matches);
            return;
        }
        for (int i = 0; i < moduli.size(); i++) {
            Modulus modulus = moduli.get(i);
            Group group = modulus.residues.get(modulus.value == 1 ? 0 : (int) (account % modulus.value));
            if (group != null) {
                group.find(account, feed, matches);
            }
        }
    }

    /** The same accounts, with no two slices of one group overlapping, so that a group finds a subscription once. */
    private static List<Accounts.Slice> joined(Accounts accounts) {
        if (accounts.slices().size() == 1) {
            return accounts.slices();
        }
        List<Accounts.Slice> joined = new ArrayList<>();
        for (Accounts.Slice next :
                accounts.slices().stream().sorted(BY_GROUP_THEN_FIRST).toList()) {
            Accounts.Slice last = joined.isEmpty() ? null : joined.getLast();
            if (last != null
                    && last.modulus() == next.modulus()
                    && last.residue() == next.residue()
                    && last.last() >= next.first()) {
                joined.set(
                        joined.size() - 1,
                        new Accounts.Slice(
                                last.first(), Math.max(last.last(), next.last()), last.modulus(), last.residue()));
            } else {
                joined.add(next);
            }
        }
        return joined;
    }

    private void noteOnlyGroup() {
        onlyGroup = moduli.size() == 1 && moduli.getFirst().value == 1
                ? moduli.getFirst().residues.get(0)
                : null;
    }

    private Modulus modulusFor(int value) {
        for (Modulus modulus : moduli) {
            if (modulus.value == value) {
                return modulus;
            }
        }
        moduli.add(new Modulus(value, new Int2ObjectHashMap<>()));
        return moduli.getLast();
    }

    private final class Group {
        /** They are merged in at the next lookup. Sorting all the slices again would cost each turn of a crowd's arrival a millisecond. */
        final List<Item> added = new ArrayList<>();

        int count;
        private long[] firsts = {};
        private long[] lasts = {};
        private Subscription[] owners = {};
        /** At the middle of each span that the search visits, the highest last account in that span. */
        private long[] highestLasts = {};
        /** Whether no two slices overlap, as with a crowd of clients that each have their own accounts. */
        private boolean apart;

        private final RangeDirectory directory = new RangeDirectory();

        Stream<Item> items() {
            return Stream.concat(
                    IntStream.range(0, count).mapToObj(i -> new Item(firsts[i], lasts[i], owners[i])), added.stream());
        }

        /** Returns how many slices went. */
        int removeClosed() {
            merge();
            int before = count;
            count = 0;
            for (int i = 0; i < before; i++) {
                if (!owners[i].closed) {
                    put(count++, firsts[i], lasts[i], owners[i]);
                }
            }
            Arrays.fill(owners, count, before, null);
            summarize();
            return before - count;
        }

        void find(long account, Feed feed, Matches matches) {
            if (!added.isEmpty()) {
                merge();
                summarize();
            }
            if (count > FEW_SLICES && apart) {
                consider(directory.floor(account), account, feed, matches);
                return;
            }
            if (count > FEW_SLICES) {
                find(0, count, account, feed, matches);
                return;
            }
            long within = 0;
            for (int i = 0; i < count; i++) {
                within |= (~((account - firsts[i]) | (lasts[i] - account)) >>> (Long.SIZE - 1)) << i;
            }
            for (; within != 0; within &= within - 1) {
                consider(Long.numberOfTrailingZeros(within), account, feed, matches);
            }
        }

        private void merge() {
            int total = count + added.size();
            if (total > firsts.length) {
                firsts = Arrays.copyOf(firsts, total + total / 2);
                lasts = Arrays.copyOf(lasts, firsts.length);
                owners = Arrays.copyOf(owners, firsts.length);
                highestLasts = new long[firsts.length];
            }
            added.sort(Comparator.comparingLong(Item::first));
            int unmoved = count;
            for (int i = added.size() - 1; i >= 0; i--) {
                Item item = added.get(i);
                int found = Arrays.binarySearch(firsts, 0, unmoved, item.first);
                int at = found < 0 ? -found - 1 : found;
                System.arraycopy(firsts, at, firsts, at + i + 1, unmoved - at);
                System.arraycopy(lasts, at, lasts, at + i + 1, unmoved - at);
                System.arraycopy(owners, at, owners, at + i + 1, unmoved - at);
                put(at + i, item.first, item.last, item.subscription);
                unmoved = at;
            }
            count = total;
            added.clear();
        }

        private void put(int at, long first, long last, Subscription owner) {
            firsts[at] = first;
            lasts[at] = last;
            owners[at] = owner;
        }

        private void consider(int at, long account, Feed feed, Matches matches) {
            matches.considered++;
            if (account >= firsts[at] && account <= lasts[at]) {
                Subscription subscription = owners[at];
                if (subscription.feeds[feed.shard] == feed && subscription.lastLookup != whole.lookups) {
                    subscription.lastLookup = whole.lookups;
                    matches.add(subscription);
                }
            }
        }

        private void find(int start, int end, long account, Feed feed, Matches matches) {
            int from = start;
            int to = end;
            while (from < to) {
                int middle = (from + to) >>> 1;
                if (highestLasts[middle] < account) {
                    return;
                }
                if (firsts[middle] > account) {
                    to = middle;
                    continue;
                }
                consider(middle, account, feed, matches);
                find(from, middle, account, feed, matches);
                from = middle + 1;
            }
        }

        private void summarize() {
            int at = 1;
            while (at < count && lasts[at - 1] < firsts[at]) {
                at++;
            }
            apart = at >= count;
            directory.use(firsts, count);
            if (!apart) {
                summarize(0, count);
            }
        }

        private long summarize(int from, int to) {
            if (from == to) {
                return -1;
            }
            int middle = (from + to) >>> 1;
            long below = Math.max(summarize(from, middle), summarize(middle + 1, to));
            highestLasts[middle] = Math.max(lasts[middle], below);
            return highestLasts[middle];
        }
    }
}
