package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import kestrel.protocol.Sites;
import kestrel.replication.site.WitnessFiles;
import kestrel.runtime.FolderDisk;

/**
 * The witness of two sites that a restored venue takes the place of. Their standby could otherwise be promoted beside it. A restore
 * only notes the witness, and it is told before the venue first trades or pays out.
 */
final class OldWitness {
    static final String CREDENTIAL = "old-witness";
    /** For a note that names no lease. */
    private static final long LEASE_MILLIS = 10_000;

    private OldWitness() {}

    static void note(ClusterFolder restored, Sites old) throws IOException {
        DurableFiles.write(
                restored.credentialFile(CREDENTIAL),
                """
                version = %s
                pairing = "%016x"
                witness = "%s"
                handed_over = %s
                lease_ms = %s
                attachment = %s
                """.formatted(
                                TomlFile.VERSION,
                                old.pairing(),
                                old.witness(),
                                old.stage() == Sites.Stage.HANDED_OVER,
                                old.leaseMillis(),
                                old.isBound() ? old.attachment() : 0),
                DurableFiles.PRIVATE);
        new FolderDisk(restored.path()).syncFolder(ClusterFolder.CREDENTIALS);
        Progress.say("the old venue had a standby site, so this one opens only once the witness " + old.witness()
                + " shows that that was not promoted");
    }

    /** {@code folder} is a restored venue's, or a backup of one. */
    static Optional<Sites> notedIn(ClusterFolder folder) {
        Path file = folder.credentialFile(CREDENTIAL);
        return Files.notExists(file) ? Optional.empty() : Optional.of(TomlFile.read(file, OldWitness::read));
    }

    /**
     * Returns once neither old site can be promoted or renew a lease there, and says whether the live one needs a lease. Throws if that
     * cannot be.
     */
    static boolean tell(ClusterFolder restored, Sites old) {
        String moved = "it has moved to its standby site, which no notice reaches";
        if (old.stage() == Sites.Stage.HANDED_OVER) {
            throw new CommandException(moved);
        }
        try {
            WitnessFiles witness = new WitnessFiles(
                    WitnessPlace.open(restored, old.witness()),
                    old.pairing(),
                    UUID.randomUUID().toString());
            if (!witness.endBothSites()) {
                throw new CommandException(moved);
            }
            return old.isBound() && !witness.hasDetached(old.attachment());
        } catch (UncheckedIOException e) {
            throw new CommandException("its witness " + old.witness() + " cannot be reached: " + e.getMessage(), e);
        }
    }

    private static Sites read(TomlFile toml) {
        Sites pair = Sites.FIRST.paired(
                HexFormat.fromHexDigitsToLong(toml.text("pairing")),
                toml.text("witness"),
                toml.has("lease_ms") ? toml.number("lease_ms") : LEASE_MILLIS);
        long attachment = toml.has("attachment") ? toml.number("attachment") : 0;
        if (toml.flag("handed_over")) {
            return pair.at(Sites.Stage.HANDED_OVER);
        }
        return attachment == 0 ? pair : pair.attachedAt(attachment);
    }
}
