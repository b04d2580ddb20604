package kestrel.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Asks Linux whether another process has begun to exit. Its file stays open, since opening costs three times the read. */
final class ProcessEnds implements AutoCloseable {
    /** {@code PF_EXITING}, among the flags in the seventh field after the name. */
    private static final long EXITING = 4;

    private static final int FLAGS_FIELD = 7;
    /** Holds the flags, whatever the name and the fields before them. */
    private static final int READ_BYTES = 256;

    private static final int MOST_OPEN = 8;

    private final SequencedMap<Long, FileChannel> files = new LinkedHashMap<>();
    private final ByteBuffer stat = ByteBuffer.allocateDirect(READ_BYTES);

    /** False if it cannot be told, as for a process that has already gone. */
    boolean hasBegun(long processId) {
        if (!kestrel.platform.X.on(kestrel.platform.X.D)) {
            return OldEnds.hasBegun(processId);
        }
        try {
            fileOf(processId).read(stat.clear(), 0);
        } catch (IOException _) {
            // An open file belongs to the process that has gone, and not to the next with its id.
            forget(processId);
            return false;
        }
        return (flags() & EXITING) != 0;
    }

    @Override
    public void close() {
        while (!files.isEmpty()) {
            forget(files.firstEntry().getKey());
        }
    }

    private FileChannel fileOf(long processId) throws IOException {
        FileChannel file = files.get(processId);
        if (file == null) {
            // The first thread's own file, since the process's file adds up all threads.
            file = FileChannel.open(Path.of("/proc/" + processId + "/task/" + processId + "/stat"));
            files.put(processId, file);
            if (files.size() > MOST_OPEN) {
                forget(files.firstEntry().getKey());
            }
        }
        return file;
    }

    private void forget(long processId) {
        FileChannel file = files.remove(processId);
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The name may itself hold spaces and brackets. */
    private long flags() {
        int nameEnd = stat.position() - 1;
        while (nameEnd >= 0 && stat.get(nameEnd) != ')') {
            nameEnd--;
        }
        long flags = 0;
        for (int at = nameEnd + 1, field = 0; at < stat.position() && field <= FLAGS_FIELD; at++) {
            if (stat.get(at) == ' ') {
                field++;
            } else if (field == FLAGS_FIELD) {
                flags = 10 * flags + stat.get(at) - '0';
            }
        }
        return flags;
    }
}
