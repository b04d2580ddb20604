package kestrel.pipeline;

import java.util.List;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Platform;

/** Says why a twin stays down, once the cause has outlasted what a start or a failover explains. */
final class StartFailure {
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private final Platform platform;
    private final String service;
    private String cause = "";
    private long sinceNanos;
    private boolean noted;

    StartFailure(Platform platform, String service) {
        this.platform = platform;
        this.service = service;
    }

    /** A sentence, or an empty text while nothing lasting is wrong. */
    String describe() {
        return noted ? service + " stays down: " + cause : "";
    }

    void onTrimmed(String log, List<String> twins) {
        observe("the " + log + " log is trimmed past what this twin holds, and " + String.join(" or ", twins)
                + " has given it no snapshot. Start that twin, put either's data back, or "
                + (service.equals(ServiceNames.SETTLEMENT) ? "" : "run kestrel shard rebuild, or failing that ")
                + "restore a backup");
    }

    void onAheadOf(List<String> logs) {
        observe("it holds results of entries that " + (logs.size() == 1 ? logs.getFirst() : "its input")
                + " no longer has, so acknowledged data has been lost. Put the files back, or restore a backup");
    }

    void onDoubt() {
        observe(
                "its files are from before this release, and upstream's logs do not go on from them, so they may be of another"
                        + " history. If all else is live, move its data folder away and start the process again");
    }

    void onProgress() {
        cause = "";
        noted = false;
    }

    private void observe(String now) {
        if (!now.equals(cause)) {
            cause = now;
            sinceNanos = platform.nanos();
            noted = false;
        } else if (!noted && platform.nanos() - sinceNanos > PATIENCE_NANOS) {
            noted = true;
            platform.note(describe());
        }
    }
}
