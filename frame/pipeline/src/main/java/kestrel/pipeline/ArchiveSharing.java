package kestrel.pipeline;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.log.Folder;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/** Finds out which other processes use the same archive as this one. Each is asked for an {@link ArchiveSign}, which no copy has. */
final class ArchiveSharing {
    private static final long ASK_AGAIN_NANOS = 250_000_000;
    /** Storage that was away gives no sign either. */
    private static final long DOUBT_AGAIN_NANOS = 60_000_000_000L;

    private final Host host;
    private final Folder archive;
    private final Set<String> sharers = new HashSet<>();
    private final Map<String, Long> askAt = new HashMap<>();

    ArchiveSharing(Host host, Folder archive) {
        this.host = host;
        this.archive = archive;
    }

    /** False until each of them has shown it. */
    boolean isSharedWith(List<String> processes) {
        return host.archiveVisits.isBucket() || sharers.containsAll(processes);
    }

    /** Call it now and then, for as long as the answer matters. */
    void ask(List<String> processes, long nowNanos) {
        for (String process : processes) {
            if (!sharers.contains(process) && nowNanos >= askAt.getOrDefault(process, Long.MIN_VALUE)) {
                askAt.put(process, nowNanos + DOUBT_AGAIN_NANOS);
                host.mesh().link(process).call(MessageType.SIGN_ARCHIVE, new Encoder(0), answer -> {
                    if (answer == null) {
                        askAt.put(process, host.platform().nanos() + ASK_AGAIN_NANOS);
                    } else {
                        lookFor(ArchiveSign.read(answer), process);
                    }
                });
            }
        }
    }

    private void lookFor(ArchiveSign sign, String process) {
        host.tryArchive(() -> sign.isIn(archive, process), isThere -> {
            if (isThere.orElse(false)) {
                sharers.add(process);
            }
        });
    }
}
