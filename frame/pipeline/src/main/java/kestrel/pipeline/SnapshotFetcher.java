package kestrel.pipeline;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.mesh.Link;
import org.jspecify.annotations.Nullable;

/** Asks other replicas in turn for a snapshot. After one has come, it asks for no other until its {@link Store} has started from that. */
final class SnapshotFetcher {
    private static final long RETRY_NANOS = 200_000_000;

    /**
     * @param leastPosition an earlier snapshot would cost the log
     * @param useful it must accept the snapshot both before and after it is fetched
     */
    record Wanted(String service, long leastPosition, Predicate<SnapshotHeader> useful, boolean mayKeepLog) {}

    @FunctionalInterface
    interface Listener {
        void onFetched(SnapshotHeader header, Link peer, boolean mayKeepLog);
    }

    private final Host host;
    private final StoreFiles<?> files;
    private final Listener listener;
    private @Nullable Link offer;
    private boolean busy;
    private int fetches;
    private long fetchAt;

    SnapshotFetcher(Host host, StoreFiles<?> files, Listener listener) {
        this.host = host;
        this.files = files;
        this.listener = listener;
    }

    /** A twin at a dead end is nearly always asking its peer, so a tool's offer waits for its turn. */
    void onOffer(Link tool) {
        offer = tool;
    }

    boolean hasOffer() {
        return offer != null;
    }

    void fetchOffered(Wanted wanted) {
        if (offer != null && mayFetch()) {
            fetch(offer, wanted);
            offer = null;
        }
    }

    void fetchFromNext(List<String> peers, Wanted wanted) {
        if (mayFetch() && !peers.isEmpty()) {
            fetch(host.mesh().link(peers.get(fetches++ % peers.size())), wanted);
        }
    }

    void onRecovered() {
        busy = false;
    }

    void retryLater() {
        busy = false;
        fetchAt = host.platform().nanos() + RETRY_NANOS;
    }

    private boolean mayFetch() {
        return !busy && host.platform().nanos() >= fetchAt;
    }

    private void fetch(Link peer, Wanted wanted) {
        busy = true;
        AtomicReference<SnapshotHeader> offered = new AtomicReference<>();
        Predicate<SnapshotHeader> accepts = header -> {
            offered.set(header);
            return wanted.useful.test(header);
        };
        Consumer<Boolean> done = fetched -> {
            // The owner may have caught up while the file was being checked.
            if (fetched && wanted.useful.test(offered.get())) {
                listener.onFetched(Objects.requireNonNull(offered.get()), peer, wanted.mayKeepLog);
            } else {
                retryLater();
            }
        };
        new SnapshotFetch(
                        peer,
                        wanted.service,
                        host.snapshotWorker,
                        files.snapshotFolder,
                        files.fetchedPath(),
                        accepts,
                        done)
                .startFrom(wanted.leastPosition);
    }
}
