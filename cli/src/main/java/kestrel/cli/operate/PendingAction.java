package kestrel.cli.operate;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.UnknownFormatException;
import kestrel.protocol.operate.ChangeGuards;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.WithReference;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/**
 * An operator's action from just before it is sent until its decision is known. A file in the cluster's folder keeps it
 * with its id, so the same command, run again after a timeout or a kill, asks for the first decision and acts only once.
 */
public record PendingAction(long id, Operation operation) {
    private static final int VERSION = 1;

    public PendingAction(Operation operation) {
        this(new SecureRandom().nextLong(), operation);
    }

    /** {@code command} is whatever tells one command from another, its key included. */
    static Path fileOf(ClusterFolder folder, String command) {
        return folder.path().resolve("pending").resolve(Key.hash(command).substring(0, 32));
    }

    /** Whether another change of the same setting is pending beside {@code file}. */
    boolean isOpposedBeside(Path file) {
        return FolderDisk.readOnly(Objects.requireNonNull(file.getParent())).list("").stream()
                .filter(name -> name.matches("\\p{XDigit}{32}"))
                .map(file::resolveSibling)
                .filter(Files::isReadable)
                .map(PendingAction::read)
                .anyMatch(other -> other != null
                        && !other.operation.equals(operation)
                        && !Collections.disjoint(settings(other.operation), settings(operation)));
    }

    private record Setting(Operation.Kind kind, long subject) {}

    /** What an action sets that another can set otherwise. */
    private static List<Setting> settings(Operation operation) {
        Operation.Kind kind = operation.kind();
        return switch (operation) {
            case SetFrozen set -> List.of(new Setting(kind, set.account()));
            case SetHalted _ -> List.of(new Setting(kind, 0));
            case SetPairState set -> List.of(new Setting(kind, set.pair()));
            case SetFees set -> List.of(new Setting(kind, set.pair()));
            case ChangeGuards set -> List.of(new Setting(kind, set.pair()));
            case SetReference set -> List.of(new Setting(kind, set.pair()));
            case WithReference both ->
                settings(both.change()).stream()
                        .flatMap(changed ->
                                Stream.of(changed, new Setting(Operation.Kind.SET_REFERENCE, changed.subject)))
                        .toList();
            default -> List.of();
        };
    }

    /** Null if there is none. A torn file is none too, since its action was never sent. */
    static @Nullable PendingAction read(Path file) {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        }
        int length = bytes.length - Integer.BYTES;
        if (length < 1 || Bytes.getInt(bytes, length) != Bytes.crc32c(bytes, 0, length)) {
            return null;
        }
        Decoder in = new Decoder().wrap(bytes, 0, length);
        int version = in.u8();
        if (version != VERSION) {
            throw new UnknownFormatException(file.toString(), version, VERSION);
        }
        return new PendingAction(in.i64(), Operation.read(in));
    }

    /** Returns false if the folder cannot be written, which must not keep an operator from halting a pair. */
    public boolean save(Path file) {
        Encoder out = new Encoder().u8(VERSION).i64(id);
        operation.write(out);
        out.i32(Bytes.crc32c(out.array(), 0, out.size()));
        try {
            Path folder = Objects.requireNonNull(file.getParent());
            FolderDisk.createFolders(folder);
            Files.write(file, out.toArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
            new FolderDisk(folder).syncFolder("");
            return true;
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    static void forget(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw CommandException.cannot("delete", file, e);
        }
    }
}
