package kestrel.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Encoder;

/**
 * Writes one process's index files into a folder of the archive. An index can be made later, so it never takes the room that the
 * device keeps for the logs.
 *
 * @param isRoomy whether so many free bytes are enough to leave
 */
record Drafts(Folder folder, String process, LongPredicate isRoomy) {
    /** A file that is being written, from its start on. */
    final class Draft {
        private final DiskFile file;
        private long size;

        private Draft(DiskFile file) {
            this.file = file;
        }

        long size() {
            return size;
        }

        void append(Encoder bytes) {
            requireRoom(bytes.size());
            file.write(size, bytes.array(), 0, bytes.size());
            size += bytes.size();
        }

        void sync() {
            file.sync();
        }
    }

    void requireRoom(long bytes) {
        if (!isRoomy.test(folder.disk().freeBytes() - bytes)) {
            String problem = "the archive's device is nearly full";
            throw new UncheckedIOException(problem, new IOException(problem));
        }
    }

    /** Twins that share the archive write the same contents, so it does not matter whose file stays. */
    void store(String path, Consumer<Draft> writer) {
        String partial = folder.file(process + ".partial");
        write(partial, writer);
        folder.disk().rename(partial, path);
    }

    /** For a file that only this process reads, and then deletes. */
    String scratch(int number) {
        return folder.file(process + "." + number + ".partial");
    }

    /** Leaves nothing if it fails. */
    void write(String path, Consumer<Draft> writer) {
        requireRoom(0);
        try (DiskFile file = folder.disk().create(path)) {
            writer.accept(new Draft(file));
        } catch (RuntimeException e) {
            folder.disk().delete(path);
            throw e;
        }
    }
}
