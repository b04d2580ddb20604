package kestrel.log;

import java.util.OptionalLong;

/**
 * A position that is kept as the name of an empty file, so that moving it is atomic and works on a full disk. Every call
 * blocks, and one thread makes them at a time.
 */
public record Mark(Folder folder, String suffix) {
    public OptionalLong get() {
        return folder.numbers(suffix).stream().mapToLong(Long::longValue).min();
    }

    public void set(long position) {
        OptionalLong old = get();
        if (old.isEmpty()) {
            folder.disk().create(folder.numbered(position, suffix)).close();
        } else if (old.getAsLong() != position) {
            folder.disk().rename(folder.numbered(old.getAsLong(), suffix), folder.numbered(position, suffix));
        }
        folder.sync();
    }

    public void clear() {
        folder.numbers(suffix).forEach(position -> folder.disk().delete(folder.numbered(position, suffix)));
    }
}
