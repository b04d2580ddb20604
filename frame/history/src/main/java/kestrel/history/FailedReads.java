package kestrel.history;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import kestrel.pipeline.Host;
import kestrel.pipeline.stream.Source;

/**
 * Carries the positions at which search workers could not read a log to the process's thread, which tells the log's
 * store. The store then checks and repairs it, and the replica no longer counts as verified.
 */
final class FailedReads {
    private record Failure(String service, long position) {}

    private final Queue<Failure> untold = new ConcurrentLinkedQueue<>();

    /** Any thread may call the result. */
    LongConsumer of(String service) {
        return position -> untold.add(new Failure(service, position));
    }

    void tell(Host host) {
        for (Failure failure = untold.poll(); failure != null; failure = untold.poll()) {
            Source source = host.source(failure.service);
            if (source != null) {
                source.store().suspectDamage(failure.position);
            }
        }
    }
}
