package kestrel.pipeline;

import java.util.List;

/**
 * Which part of a log its archive must keep: where the service's own entries start, and where the backups end from
 * which a restore would replay it.
 *
 * @param from where the entries start that are its own, and not copied from the log that it forks from
 * @param backups where the backups end that the log is kept for, oldest first
 * @param archivedBackup where the one ends that a restore from the archive would choose, or {@link #NO_BACKUP}
 */
public record ArchiveScope(long from, List<Long> backups, long archivedBackup) {
    public static final long NO_BACKUP = Long.MAX_VALUE;
    public static final ArchiveScope ALL = new ArchiveScope(0, List.of());
    public static final ArchiveScope NOTHING = new ArchiveScope(Long.MAX_VALUE, List.of());

    public ArchiveScope(long from, List<Long> backups) {
        this(from, backups, NO_BACKUP);
    }
}
