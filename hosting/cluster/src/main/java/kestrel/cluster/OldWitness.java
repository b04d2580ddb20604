package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import kestrel.protocol.Sites;
import kestrel.replication.site.WitnessFiles;

/**
 * The witness of the two sites that a restored venue takes the place of. Their standby could otherwise be promoted beside it. A restore
 * only notes the witness, and it is told before the venue first trades or pays out.
 */
public final class OldWitness {
    static final String CREDENTIAL = "old-witness";

    private OldWitness() {}

    /** Notes it, if the old venue had one and it can be reached. */
    public static void note(ClusterFolder restored, Sites old) {
        if (!old.hasStandby()) {
            return;
        }
        Path file = restored.credentialFile(CREDENTIAL);
        try {
            if (open(restored, old.witness(), old.pairing()).hasPromoted()) {
                Progress.say(
                        "the old venue has moved to its standby site, so this one will not open while that may run");
            }
            String toml = "version = %s\npairing = \"%016x\"\nwitness = \"%s\"\n"
                    .formatted(TomlFile.VERSION, old.pairing(), old.witness());
            DurableFiles.write(file, toml, DurableFiles.PRIVATE);
        } catch (UncheckedIOException e) {
            Progress.say("the old venue's witness cannot be read (" + e.getMessage()
                    + "), so only you can keep its standby site from trading");
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    /** Returns once neither old site can be promoted or renew a lease. Throws if that cannot be. */
    static void tell(ClusterFolder restored) {
        Path file = restored.credentialFile(CREDENTIAL);
        if (Files.exists(file)
                && !TomlFile.read(
                                file,
                                toml -> open(
                                        restored,
                                        toml.text("witness"),
                                        HexFormat.fromHexDigitsToLong(toml.text("pairing"))))
                        .endBothSites()) {
            throw new CommandException("it has moved to its standby site, which no notice reaches");
        }
    }

    private static WitnessFiles open(ClusterFolder restored, String name, long pairing) {
        return new WitnessFiles(
                WitnessPlace.open(restored, name), pairing, UUID.randomUUID().toString());
    }
}
