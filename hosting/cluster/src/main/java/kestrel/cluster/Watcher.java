package kestrel.cluster;

/**
 * Identifies one of a venue's clusters by its history and its site. {@link WatchMark}s are filed under it, since
 * several clusters may have used one archive.
 */
record Watcher(long history, int site) {
    static Watcher of(ClusterFile file) {
        return new Watcher(file.history(), file.site());
    }
}
