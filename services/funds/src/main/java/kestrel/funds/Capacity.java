package kestrel.funds;

import kestrel.state.Heaps;

/** The limits in force, which follow the heaps of the cluster's processes as those come and go. */
public final class Capacity {
    private final Limits most;
    private Heaps heaps = Heaps.UNKNOWN;
    private Limits limits;
    private BookRoom books = new BookRoom(heaps);

    Capacity(Limits most) {
        this.most = most;
        limits = most;
    }

    public Limits limits() {
        return limits;
    }

    BookRoom books() {
        return books;
    }

    void follow(Heaps now) {
        if (!now.equals(heaps)) {
            heaps = now;
            limits = most.fitting(now);
            books = new BookRoom(now);
        }
    }
}
