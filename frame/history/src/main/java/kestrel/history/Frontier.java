package kestrel.history;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import kestrel.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a log that a search has yet to go through, in its order. A closed part takes a few reads to open, and then gives way to
 * the smaller parts of it that matter. Where reads are slow the next closed parts are opened together, so that a search waits once for
 * each level of an index, and not once for each file.
 */
final class Frontier<T> {
    private static final int MOST_AHEAD = 256;

    // An array would outgrow the young generation's limit for one object.
    @SuppressWarnings("JdkObsolete")
    private final LinkedList<T> parts = new LinkedList<>();

    private final Disk disk;
    private final Iterator<T> later;
    private final Predicate<T> isClosed;
    private final Function<T, List<T>> opener;

    /** @param opener runs on any thread, also for parts that the search then turns out not to need */
    Frontier(Disk disk, Iterator<T> all, Predicate<T> isClosed, Function<T, List<T>> opener) {
        this.disk = disk;
        later = all;
        this.isClosed = isClosed;
        this.opener = opener;
    }

    /** Null at the end. */
    @Nullable
    T first() {
        if (parts.isEmpty() && later.hasNext()) {
            parts.add(later.next());
        }
        return parts.peekFirst();
    }

    void replaceFirst(List<T> smaller) {
        parts.removeFirst();
        parts.addAll(0, smaller);
    }

    void dropFirst() {
        parts.removeFirst();
    }

    /** Opens the first part, which is closed, and no other. */
    void openFirst() {
        replaceFirst(opener.apply(parts.getFirst()));
    }

    /** Opens the first part, which is closed, and as many after it as the disk reads at once. Only the first one's failure is thrown. */
    void openSeveral() {
        List<T> closed = nextClosed(disk.readsAtOnce());
        if (closed.size() == 1) {
            openFirst();
            return;
        }
        AtomicReferenceArray<@Nullable List<T>> opened = new AtomicReferenceArray<>(closed.size());
        disk.tryAtOnce(IntStream.range(0, closed.size())
                .<Runnable>mapToObj(i -> () -> opened.set(i, opener.apply(closed.get(i))))
                .toList());
        ListIterator<T> place = parts.listIterator();
        for (int i = 0; i < closed.size(); ) {
            if (isClosed.test(place.next())) {
                List<T> smaller = opened.get(i++);
                if (smaller != null) {
                    place.remove();
                    smaller.forEach(place::add);
                }
            }
        }
        if (opened.get(0) == null) {
            openFirst();
        }
    }

    private List<T> nextClosed(int most) {
        List<T> closed = new ArrayList<>();
        parts.stream().limit(MOST_AHEAD).filter(isClosed).limit(most).forEach(closed::add);
        while (closed.size() < most && parts.size() < MOST_AHEAD && later.hasNext()) {
            parts.add(later.next());
            if (isClosed.test(parts.getLast())) {
                closed.add(parts.getLast());
            }
        }
        return closed;
    }
}
