package kestrel.log;

/** The valid entries of a log after a cursor, read for {@link Log#open} without changing any file. */
public final class LogEnd {
    final Segments segments;
    final Cursor from;
    final LogOptions options;
    final BlockCache cache;

    private LogEnd(Segments segments, Cursor from, LogOptions options) {
        this.segments = segments;
        this.from = from;
        this.options = options;
        cache = BlockCache.load(options, segments, from);
    }

    /** This blocks, and may run on any thread. */
    public static LogEnd read(Segments segments, Cursor from, LogOptions options) {
        return new LogEnd(segments, from, options);
    }

    public boolean hasEntries() {
        return cache.last().end() > from.position();
    }

    public boolean follows(Cursor cursor) {
        return from.equals(cursor);
    }
}
