package kestrel.simworld;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A folder of a {@link SimDisk}. Creations, renames and deletions are visible at once, but durable only after a sync: a
 * simulated loss of power keeps a random subset of the others.
 */
final class SimFolder implements Inode {
    /** A create has no {@code from}, a delete no {@code to}. */
    private record Change(
            Inode inode, @Nullable String from, @Nullable String to) {
        void applyTo(Map<String, Inode> entries) {
            boolean possible = from == null ? !entries.containsKey(to) : entries.remove(from, inode);
            if (possible && to != null) {
                entries.put(to, inode);
            }
        }
    }

    private final Map<String, Inode> visible = new TreeMap<>();
    private final Map<String, Inode> durable = new TreeMap<>();
    private final List<Change> unsynced = new ArrayList<>();

    @Nullable
    Inode get(String name) {
        return visible.get(name);
    }

    List<String> names() {
        return List.copyOf(visible.keySet());
    }

    void addDurably(String name, Inode inode) {
        visible.put(name, inode);
        durable.put(name, inode);
    }

    void change(Inode inode, @Nullable String from, @Nullable String to) {
        Change change = new Change(inode, from, to);
        change.applyTo(visible);
        unsynced.add(change);
    }

    void sync() {
        unsynced.forEach(change -> change.applyTo(durable));
        unsynced.clear();
    }

    @Override
    public long usedBytes() {
        long bytes = 0;
        for (Inode inode : visible.values()) {
            bytes += inode.usedBytes();
        }
        return bytes;
    }

    @Override
    public void losePower(RandomGenerator random) {
        double keep = random.nextDouble();
        unsynced.removeIf(_ -> random.nextDouble() >= keep);
        sync();
        visible.clear();
        visible.putAll(durable);
        visible.values().forEach(inode -> inode.losePower(random));
    }

    @Override
    public SimFolder copy() {
        SimFolder copy = new SimFolder();
        visible.forEach((name, inode) -> copy.addDurably(name, inode.copy()));
        return copy;
    }
}
