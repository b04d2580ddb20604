package kestrel.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What some files of credentials hold, read again when they change. Files that cannot be used change nothing. */
final class CredentialWatch<T> implements Supplier<T> {
    private static final long POLL_NANOS = 1_000_000_000;

    /** A value of which one part may be refused, and the rest taken. */
    interface Partial {
        /** Why a part was not taken, or an empty text. */
        String refusal();
    }

    private final String name;
    private final List<Path> files;
    private final UnaryOperator<T> reload;
    private volatile T value;
    private List<String> contents;
    /** Why the files were last refused. Time alone can end that, so they are judged again. */
    private String refusal = "";

    /** {@code reload} is given what is in use, and throws a {@link CommandException} if the files cannot take its place. */
    CredentialWatch(String name, List<Path> files, Supplier<T> load, UnaryOperator<T> reload) {
        this.name = name;
        this.files = files;
        this.reload = reload;
        contents = contents();
        value = load.get();
    }

    /** For as long as the JVM runs. */
    static void start(List<CredentialWatch<?>> watches, Consumer<String> notes) {
        Thread.ofPlatform().name("credentials").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(POLL_NANOS);
                watches.forEach(watch -> watch.poll(notes));
            }
        });
    }

    @Override
    public T get() {
        return value;
    }

    void poll(Consumer<String> notes) {
        List<String> now = contents();
        boolean isSame = now.equals(contents);
        if (isSame && refusal.isEmpty()) {
            return;
        }
        contents = now;
        String before = refusal;
        refusal = tryReload();
        if (!isSame || !refusal.equals(before)) {
            notes.accept(refusal.isEmpty() ? "has reloaded " + name : "has not reloaded " + name + ": " + refusal);
        }
    }

    private String tryReload() {
        try {
            value = reload.apply(value);
            return value instanceof Partial taken ? taken.refusal() : "";
        } catch (CommandException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private List<String> contents() {
        return files.stream().map(CredentialWatch::contents).toList();
    }

    private static String contents(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            // The reload says why, if the file is needed.
            return "";
        }
    }
}
