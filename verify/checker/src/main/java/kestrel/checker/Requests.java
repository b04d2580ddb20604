package kestrel.checker;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The checker's table of one pair's requests in flight, by account and id. A retry or a reused id gives several with
 * one key, and the oldest is found first.
 */
final class Requests {
    private final Long2ObjectHashMap<Request> byHash = new Long2ObjectHashMap<>(64, 0.4f);

    void add(Request request) {
        request.next = null;
        Request last = byHash.putIfAbsent(Table.mix(request.account, request.id), request);
        if (last != null) {
            while (last.next != null) {
                last = last.next;
            }
            last.next = request;
        }
    }

    @Nullable
    Request oldest(long account, long id) {
        return firstWith(byHash.get(Table.mix(account, id)), account, id);
    }

    /** The next attempt with the same account and id. */
    static @Nullable Request after(Request request) {
        return firstWith(request.next, request.account, request.id);
    }

    void remove(Request request) {
        long hash = Table.mix(request.account, request.id);
        Request first = byHash.remove(hash);
        Request next = request.next;
        if (request.equals(first)) {
            first = next;
        }
        for (Request other = first; other != null; other = other.next) {
            if (request.equals(other.next)) {
                other.next = next;
            }
        }
        if (first != null) {
            byHash.put(hash, first);
        }
    }

    List<Request> all() {
        List<Request> all = new ArrayList<>();
        for (Request first : byHash.values()) {
            for (Request request = first; request != null; request = request.next) {
                all.add(request);
            }
        }
        return all;
    }

    private static @Nullable Request firstWith(@Nullable Request start, long account, long id) {
        Request request = start;
        while (request != null && (request.id != id || request.account != account)) {
            request = request.next;
        }
        return request;
    }
}
