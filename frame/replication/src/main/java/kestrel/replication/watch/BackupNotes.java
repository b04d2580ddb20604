package kestrel.replication.watch;

import java.util.List;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * Takes a process's report of a finished backup, and has the leader of partition 0 log its positions in the venue's
 * configuration. Archives keep the funds log from there on. The reporter sees the result in the committed venue, and
 * retries if it is missing.
 */
public final class BackupNotes {
    private final Group group;
    private @Nullable List<Long> ends;
    private long term;

    public BackupNotes(Group group) {
        this.group = group;
        group.host.mesh().onCall(MessageType.NOTE_BACKUP, (question, answer) -> {
            ends = question.list(Decoder::varint);
            term = group.term();
            answer.accept(new Encoder(0));
        });
    }

    /** For the leader of partition 0: the venue with the backup, or null if there is none to note. */
    public @Nullable Venue plan(Venue current) {
        List<Long> asked = ends;
        ends = null;
        // One from before this member led could take the place of a later backup.
        return asked == null
                        || term != group.term()
                        || current.placement().backups().contains(asked)
                ? null
                : current.withPlacement(current.placement().withBackup(asked)).nextVersion();
    }
}
