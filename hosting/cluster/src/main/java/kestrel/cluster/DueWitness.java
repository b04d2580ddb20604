package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The witness that an upgrading start is to name once the venue runs. After that start has raised the folder's version, nothing else
 * would tell its rerun that there is one.
 */
public final class DueWitness {
    private DueWitness() {}

    public static Optional<String> of(ClusterFolder folder) {
        try {
            return Files.exists(fileIn(folder)) ? Optional.of(Files.readString(fileIn(folder))) : Optional.empty();
        } catch (IOException e) {
            throw CommandException.cannot("read", fileIn(folder), e);
        }
    }

    public static void note(ClusterFolder folder, String place) {
        folder.createRunFolder();
        try {
            DurableFiles.replace(fileIn(folder), place, DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", fileIn(folder), e);
        }
    }

    public static void forget(ClusterFolder folder) {
        try {
            Files.deleteIfExists(fileIn(folder));
        } catch (IOException e) {
            throw CommandException.cannot("delete", fileIn(folder), e);
        }
    }

    private static Path fileIn(ClusterFolder folder) {
        return folder.path().resolve("run").resolve("witness-due");
    }
}
