package kestrel.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import kestrel.log.EndNotices;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.platform.Disk;
import kestrel.protocol.Encoder;

/**
 * The restored venues that have set out to take the place of an archive's cluster. Each signs before it reads, so of two that were
 * restored from one backup, at least one learns of the other. Calls block, and throw {@code UncheckedIOException} while the archive
 * cannot be reached.
 */
final class HeirRoll {
    private static final String FOLDER = "heirs";
    private static final String NAME = "[0-9]{1,18}-.*\\.heir";

    /** @param archive its own archive's folder, on the host that signed */
    record Heir(long history, Optional<Path> archive) {}

    private final Folder folder;

    HeirRoll(Disk archive, long clusterId) {
        folder = new Folder(archive, FOLDER, clusterId);
    }

    void sign(ClusterFolder restored) {
        Heir own = new Heir(restored.file().history(), Optional.of(restored.archiveDir()));
        if (!read().contains(own)) {
            RecordFile.replace(
                    folder,
                    own.history + "-" + UUID.randomUUID() + ".heir",
                    new Encoder().text(restored.archiveDir().toString()));
        }
    }

    /** An earlier release's venue is known only by its notice. */
    List<Heir> read() {
        Stream<Heir> signed = folder.disk().listAfresh(FOLDER).stream()
                .filter(name -> name.matches(NAME))
                .map(name -> new Heir(
                        Long.parseLong(name.substring(0, name.indexOf('-'))),
                        Optional.ofNullable(RecordFile.read(folder, name)).map(in -> Path.of(in.text()))));
        Stream<Heir> noticed =
                new EndNotices(folder.disk()).afresh().stream().map(history -> new Heir(history, Optional.empty()));
        return Stream.concat(signed, noticed).toList();
    }
}
