package kestrel.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The checksums of a backup's text files, which have none of their own. Earlier releases' backups lack them.
 *
 * @param root the same folder as {@code backup}
 */
record BackupSettings(Path backup, Folder root) {
    private static final String FILE = "checksums";
    /** Not the bucket's file, since the archive may have moved, or have a new key. */
    private static final String COVERED = "saved-cluster\\.toml|archive-folder|jvm/.*|credentials/(?!archive\\.toml).*";

    void seal() {
        try (Stream<Path> tree = Files.walk(backup.toRealPath())) {
            Path top = backup.toRealPath();
            List<String> names = tree.filter(Files::isRegularFile)
                    .map(file -> top.relativize(file).toString())
                    .filter(name -> name.matches(COVERED))
                    .toList();
            RecordFile.replace(
                    root,
                    FILE,
                    new Encoder().list(names, (name, out) -> out.text(name).i32(checksum(name))));
        } catch (IOException e) {
            throw CommandException.cannot("read", backup, e);
        }
    }

    /** A key may have been taken out, to be kept apart. Whatever needs a file says that it is missing. */
    void requireIntact() {
        Decoder sealed = RecordFile.read(root, FILE);
        if (sealed == null) {
            if (root.disk().exists(FILE)) {
                throw damaged(FILE);
            }
            return;
        }
        for (Map.Entry<String, Integer> file : sealed.list(in -> Map.entry(in.text(), in.i32()))) {
            if (root.disk().exists(file.getKey()) && checksum(file.getKey()) != file.getValue()) {
                throw damaged(file.getKey());
            }
        }
    }

    private static CommandException damaged(String name) {
        return new CommandException(
                "the backup's " + name + " is damaged, or was edited; to use it as it is, delete the backup's " + FILE);
    }

    private int checksum(String name) {
        try {
            byte[] bytes = Files.readAllBytes(backup.resolve(name));
            return Bytes.crc32c(bytes, 0, bytes.length);
        } catch (IOException e) {
            throw CommandException.cannot("read", backup.resolve(name), e);
        }
    }
}
