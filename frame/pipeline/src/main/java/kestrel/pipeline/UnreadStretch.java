package kestrel.pipeline;

import java.util.Optional;
import java.util.OptionalLong;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Encoder;

/**
 * A note that part of the archive, after the last backup, has been written but not yet verified by reading it back. A
 * member that is stopping leaves it in its data folder, and {@code kestrel down} then does the check, which holds up no
 * group. Every call blocks.
 */
public record UnreadStretch(String service, long from, long end) {
    private static final String FILE = "unread";

    public static Optional<UnreadStretch> in(Folder data) {
        return Optional.ofNullable(RecordFile.read(marks(data), FILE))
                .map(in -> new UnreadStretch(in.text(), in.varint(), in.varint()));
    }

    static void clear(Folder data) {
        if (data.disk().exists(marks(data).file(FILE))) {
            data.disk().delete(marks(data).file(FILE));
        }
    }

    void leaveIn(Folder data) {
        RecordFile.replace(
                marks(data), FILE, new Encoder().text(service).varint(from).varint(end));
    }

    /** Reads all of it in the archive with this top folder, and says so at each step. */
    public OptionalLong firstGap(Folder archive, Runnable onProgress) {
        ArchivePolicy all = new ArchivePolicy(true, Tuning.DEFAULT, ArchiveScope.ALL, 0, 0);
        long gap = new ArchiveReader(Archive.ofTail(archive.in(service), "down")).firstGap(all, from, end, () -> {
            onProgress.run();
            return true;
        });
        return gap == ArchiveReader.NO_GAP ? OptionalLong.empty() : OptionalLong.of(gap);
    }

    private static Folder marks(Folder data) {
        return data.in(Store.marksPath("archive"));
    }
}
