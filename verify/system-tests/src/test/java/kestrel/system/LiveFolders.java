package kestrel.system;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Lists folders that a process is using. {@link Files#walk} fails if a file is deleted meanwhile. */
final class LiveFolders {
    private LiveFolders() {}

    static Stream<Path> children(Path folder) {
        File[] files = folder.toFile().listFiles();
        return files == null ? Stream.of() : Stream.of(files).map(File::toPath).sorted();
    }

    static Stream<Path> tree(Path folder) {
        return children(folder).flatMap(child -> Stream.concat(Stream.of(child), tree(child)));
    }
}
