package kestrel.cli.send;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import kestrel.protocol.Action;
import kestrel.protocol.OrderField;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The requests of a file that have had neither a final answer nor a result. Entries are reused. */
final class InFlight {
    static final class Entry {
        final int tag;
        final Request request = new Request();
        long intendedNanos;
        boolean accepted;
        /** A cancel or replace for this order has been sent, so a retry would come after it. */
        private boolean superseded;

        private long serial;
        int refusals;

        @Nullable
        Reason lastRefusal;

        long retryNanos;
        private @Nullable Entry sameKey;

        private Entry(int tag) {
            this.tag = tag;
        }
    }

    private record Scope(long account, int pair) {}

    private record Guard(long account, long subject) {}

    /** A run of protects with the same terms. */
    private static final class Limit {
        final long amount;
        final long windowMillis;
        final long firstSerial;
        boolean isInForce;

        Limit(Entry first) {
            amount = first.request.quantity;
            windowMillis = first.request.get(OrderField.WINDOW_MILLIS);
            firstSerial = first.serial;
        }
    }

    private static final long MIXER = 0x9E3779B97F4A7C15L;

    /** By pair, of those that were listed when the file was read. */
    private final int[] quoteAssets;

    private final List<Entry> entries = new ArrayList<>();
    private final ArrayDeque<Entry> free = new ArrayDeque<>();
    /** The orders and replaces that nothing has superseded yet. */
    private final Long2ObjectHashMap<Entry> orders = new Long2ObjectHashMap<>();

    /** The serial number of the latest mass cancel of each scope. */
    private final Map<Scope, Long> massCancels = new HashMap<>();

    /** The same of the latest order, while any mass cancel is in flight. */
    private Map<Scope, Long> lastOrders = new HashMap<>();

    private final Map<Guard, Limit> limits = new HashMap<>();
    /** Of the limits whose latest protect was rejected. */
    private final Map<Guard, Reason> rejections = new HashMap<>();

    private int massCancelsInFlight;
    private long lastSerial;

    InFlight(int[] quoteAssets) {
        this.quoteAssets = quoteAssets;
    }

    /** A protect that is meant to guard the levels of this request, and that funds has yet to accept. One that repeats the limit in force counts only once it is refused. */
    @Nullable
    Entry awaitedProtect(Request request) {
        if (!request.placesLevels()) {
            return null;
        }
        Entry ofPair = unaccepted(request.account, protection(request.pair, false));
        return ofPair != null ? ofPair : unaccepted(request.account, protection(request.pair, true));
    }

    private @Nullable Entry unaccepted(long account, long subject) {
        for (Entry entry = orders.get(key(account, subject)); entry != null; entry = entry.sameKey) {
            if (!entry.accepted && entry.request.account == account && subject(entry.request) == subject) {
                return entry.lastRefusal == null && limitOf(entry).isInForce ? null : entry;
            }
        }
        return null;
    }

    /** Why a limit that is meant to guard the levels of this request will not be in force, or null. */
    @Nullable
    Reason sharedRejection(Request request) {
        if (rejections.isEmpty() || !request.placesLevels()) {
            return null;
        }
        Reason ofPair = rejections.get(new Guard(request.account, protection(request.pair, false)));
        return ofPair != null ? ofPair : rejections.get(new Guard(request.account, protection(request.pair, true)));
    }

    void onRejected(Entry entry, Reason reason) {
        if (entry.request.action == Action.PROTECT && !entry.superseded && !limitOf(entry).isInForce) {
            onRejectedUnsent(entry.request, reason);
        }
    }

    void onRejectedUnsent(Request request, Reason reason) {
        if (request.action == Action.PROTECT && reason != Reason.UNKNOWN_PAIR) {
            rejections.put(guardOf(request), reason);
        }
    }

    void onAccepted(Entry entry) {
        entry.accepted = true;
        if (entry.request.action == Action.PROTECT) {
            Limit latest = limitOf(entry);
            latest.isInForce |= entry.serial >= latest.firstSerial;
        }
    }

    /** The next protect must end the trip before a quote can stand, so it is no mere repeat. */
    void onTripped(long account, int pair, boolean byValue) {
        if (byValue && pair >= quoteAssets.length) {
            // Its quote asset is not known, so it may be any of the account's limits.
            limits.forEach((guard, limit) -> limit.isInForce &= guard.account != account);
            return;
        }
        Limit limit = limits.get(new Guard(account, protection(pair, byValue)));
        if (limit != null) {
            limit.isInForce = false;
        }
    }

    private Limit limitOf(Entry protect) {
        return Objects.requireNonNull(limits.get(guardOf(protect.request)));
    }

    private Guard guardOf(Request protect) {
        return new Guard(protect.account, subject(protect));
    }

    /** Whether a retry would come after something that was meant to act on it, or would act on a later order. */
    boolean isSuperseded(Entry entry) {
        Request request = entry.request;
        Scope scope = new Scope(request.account, request.pair);
        if (request.action == Action.MASS_CANCEL) {
            return lastOrders.getOrDefault(scope, 0L) > entry.serial;
        }
        long latest = Math.max(
                massCancels.getOrDefault(scope, 0L),
                massCancels.getOrDefault(new Scope(request.account, Request.ALL_PAIRS), 0L));
        return entry.superseded || ((request.isPriced() || request.placesLevels()) && latest > entry.serial);
    }

    int size() {
        return entries.size() - free.size();
    }

    /** The tag that the next {@link #add} will use. */
    int nextTag() {
        return free.isEmpty() ? entries.size() : free.getLast().tag;
    }

    Entry get(long tag) {
        return entries.get((int) tag);
    }

    void add(Request request, long intendedNanos) {
        Entry entry = free.pollLast();
        if (entry == null) {
            entry = new Entry(entries.size());
            entries.add(entry);
        }
        entry.request.copyFrom(request);
        entry.intendedNanos = intendedNanos;
        entry.accepted = false;
        entry.superseded = false;
        entry.refusals = 0;
        entry.lastRefusal = null;
        entry.serial = ++lastSerial;
        if (request.action == Action.MASS_CANCEL) {
            massCancels.put(new Scope(request.account, request.pair), entry.serial);
            massCancelsInFlight++;
            return;
        }
        if (request.action == Action.PROTECT) {
            rejections.remove(guardOf(request));
            limits.merge(
                    guardOf(request),
                    new Limit(entry),
                    (last, next) -> last.amount == next.amount && last.windowMillis == next.windowMillis ? last : next);
        }
        if (request.action != Action.NEW) {
            unlink(
                    request,
                    other -> other.superseded = other.request.account == request.account
                            && subject(other.request) == subject(request)
                            && (other.request.pair == request.pair || request.action == Action.PROTECT));
        }
        if (massCancelsInFlight > 0 && (request.action == Action.NEW || request.placesLevels())) {
            lastOrders.put(new Scope(request.account, request.pair), entry.serial);
            lastOrders.put(new Scope(request.account, Request.ALL_PAIRS), entry.serial);
        }
        if (!request.cancels()) {
            entry.sameKey = orders.put(key(request), entry);
        }
    }

    void remove(Entry entry) {
        free.add(entry);
        if (entry.request.action == Action.MASS_CANCEL && --massCancelsInFlight == 0 && !lastOrders.isEmpty()) {
            lastOrders = new HashMap<>();
        } else if (!entry.request.cancels()) {
            unlink(entry.request, other -> other.tag == entry.tag);
        }
    }

    private void unlink(Request ofOrder, Predicate<Entry> leaves) {
        long key = key(ofOrder);
        Entry other = orders.remove(key);
        while (other != null) {
            Entry next = other.sameKey;
            if (!leaves.test(other)) {
                other.sameKey = orders.put(key, other);
            }
            other = next;
        }
    }

    private long key(Request request) {
        return key(request.account, subject(request));
    }

    private static long key(long account, long subject) {
        return (account * MIXER + subject) * MIXER;
    }

    /** What a later request must act on to supersede this one: its order, its pair's ladder, or a protection. */
    private long subject(Request request) {
        return switch (request.action) {
            case QUOTE -> Quotes.ladderId(request.pair);
            case PROTECT -> protection(request.pair, request.get(OrderField.BY_VALUE) != 0);
            default -> request.order();
        };
    }

    /** A limit by value belongs to the quote asset, and works beside each pair's own. */
    private long protection(int pair, boolean byValue) {
        return Long.MIN_VALUE + (byValue ? 2L * quoteAssets[pair] + 1 : 2L * pair);
    }
}
