package kestrel.bench.chaos;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;

/** The file operations with which chaos scenarios damage, copy or move a process's data. */
final class FileEdits {
    private interface Edit {
        void apply(RandomAccessFile file) throws IOException;
    }

    private FileEdits() {}

    static void write(Path path, long offset, byte[] bytes) {
        edit(path, offset, file -> file.write(bytes));
    }

    static void scramble(Path path, long offset, int length, RandomGenerator random) {
        byte[] noise = new byte[length];
        random.nextBytes(noise);
        write(path, offset, noise);
    }

    static void flipBit(Path path, long offset, RandomGenerator random) {
        edit(path, offset, file -> {
            int flipped = file.readUnsignedByte() ^ 1 << random.nextInt(Byte.SIZE);
            file.seek(offset);
            file.write(flipped);
        });
    }

    static void truncate(Path path, long size) {
        edit(path, 0, file -> file.setLength(size));
    }

    /** Copies a running process's folder. Snapshots go before logs, so that the logs reach them, as on a real disk. */
    static void backUp(Path from, Path to) {
        try {
            if (!Files.isDirectory(from)) {
                Files.copy(from, to);
                return;
            }
            Files.createDirectory(to);
            List<Path> children;
            try (Stream<Path> listed = Files.list(from)) {
                children = listed.sorted(Comparator.comparing((Path child) -> !child.endsWith("snapshots"))
                                .thenComparing(Comparator.naturalOrder()))
                        .toList();
            }
            children.forEach(child -> backUp(child, to.resolve(child.getFileName())));
        } catch (NoSuchFileException _) {
            // The process has trimmed it meanwhile.
        } catch (IOException e) {
            throw CommandException.cannot("copy", from, e);
        }
    }

    static void move(Path from, Path to) {
        try {
            Files.move(from, to);
        } catch (IOException e) {
            throw CommandException.cannot("move", from, e);
        }
    }

    /** The size of the files under a folder, which may be changing. */
    static long bytesUnder(File folder) {
        File[] children = folder.listFiles();
        return children == null
                ? folder.length()
                : Stream.of(children).mapToLong(FileEdits::bytesUnder).sum();
    }

    private static void edit(Path path, long offset, Edit edit) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            edit.apply(file);
        } catch (IOException e) {
            throw CommandException.cannot("change", path, e);
        }
    }
}
