package kestrel.pipeline;

import java.util.List;

/**
 * What a service knows of its log that decides what its archive needs.
 *
 * @param from where the entries start that are its own, and not copied from the log that it forks from
 * @param backups where the latest backups end, oldest first
 */
public record ArchiveScope(long from, List<Long> backups) {
    public static final ArchiveScope ALL = new ArchiveScope(0, List.of());
    public static final ArchiveScope NOTHING = new ArchiveScope(Long.MAX_VALUE, List.of());
}
