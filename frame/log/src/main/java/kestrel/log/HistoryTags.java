package kestrel.log;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import kestrel.platform.DiskFile;
import kestrel.protocol.History;

/**
 * Finds the files of a data folder whose preambles lack its {@link Folder#historyTag}, and gives it to them. A file whose
 * start is damaged says nothing. Every call blocks, and nothing else may be using the files.
 */
public final class HistoryTags {
    /** That of every file of a release before 0.5.0, of a backup's logs, and of an archive whose cluster file names no history. */
    public static final int NONE = 0;

    private final Folder top;
    private final Map<String, Integer> strangers = new TreeMap<>();
    private final Map<String, Cursor> segmentStarts = new TreeMap<>();

    public HistoryTags(Folder top) {
        this.top = top;
    }

    /** Two histories have the same tag once in sixteen million times. */
    public static int of(long history) {
        return 1 + Math.floorMod(history, Preamble.MOST_TAG);
    }

    /** That of an archive's files, by what the cluster file names. */
    public static int ofFiled(long history) {
        return history == History.UNKNOWN ? NONE : of(history);
    }

    /** That of the last file whose start can be read. */
    public static int ofArchive(Segments log) {
        for (long start : log.starts().descendingSet()) {
            OptionalInt tag = log.readTag(start);
            if (tag.isPresent()) {
                return tag.getAsInt();
            }
        }
        return NONE;
    }

    /** Each of these throws {@link ForeignDataException} for a file of another cluster or format. */
    public void readLog(String path) {
        Segments segments = new Segments(top.in(path));
        for (long start : segments.starts()) {
            // A recycled file has its earlier preamble until its header is written.
            Cursor first = segments.startCursor(start);
            if (first != null) {
                segmentStarts.put(segments.path(start), first);
                readRecordFile(segments.path(start));
            }
        }
    }

    public void readSnapshots(String path) {
        Snapshots.paths(top.in(path)).forEach(this::readRecordFile);
    }

    public void readRecordFile(String path) {
        if (top.disk().exists(path)) {
            try (DiskFile file = top.disk().open(path)) {
                Preamble.readTag(top, path, file).ifPresent(tag -> {
                    if (tag != top.historyTag()) {
                        strangers.put(path, tag);
                    }
                });
            }
        }
    }

    /** The files that have another tag, or none. */
    public List<String> strangers() {
        return List.copyOf(strangers.keySet());
    }

    public boolean areStrangersUntagged() {
        return strangers.values().stream().allMatch(tag -> tag == NONE);
    }

    /** Durably makes the strangers this history's. Each write lies in one sector. */
    public void adopt() {
        Segments headers = new Segments(top);
        for (String path : strangers.keySet()) {
            // A snapshot may have been dropped as damaged since.
            if (top.disk().exists(path)) {
                try (DiskFile file = top.disk().open(path)) {
                    Cursor first = segmentStarts.get(path);
                    if (first == null) {
                        file.write(0, Preamble.write(top).array(), 0, Preamble.BYTES);
                    } else {
                        headers.writeHeader(file, first);
                    }
                    file.sync();
                }
            }
        }
        strangers.clear();
    }
}
