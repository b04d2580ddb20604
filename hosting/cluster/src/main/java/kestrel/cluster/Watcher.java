package kestrel.cluster;

/** One of a venue's clusters, as its cluster file names it. Its funds members watch their archive for the notice that ends it. */
record Watcher(long history, int site) {
    static Watcher of(ClusterFile file) {
        return new Watcher(file.history(), file.site());
    }
}
