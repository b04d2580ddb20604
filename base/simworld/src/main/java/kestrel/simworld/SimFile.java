package kestrel.simworld;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A file of a {@link SimDisk}. It keeps what readers see apart from what has been synced, so that a simulated loss of
 * power can drop or tear the writes in between.
 */
final class SimFile implements Inode {
    /** Far below a real sector, so that the tiny entries of a simulation tear too. */
    private static final int TEAR_BYTES = 32;

    private static final class Write {
        final int position;
        final byte[] bytes;

        Write(int position, byte[] bytes) {
            this.position = position;
            this.bytes = bytes;
        }
    }

    private final List<Write> unsynced = new ArrayList<>();
    private boolean emptiedUnsynced;
    private boolean cachesUnwritten;
    private Contents visible = new Contents();
    private Contents durable = new Contents();

    Contents visible() {
        return visible;
    }

    void write(int position, byte[] bytes, int offset, int length) {
        visible.write(position, bytes, offset, length);
        unsynced.add(new Write(position, Arrays.copyOfRange(bytes, offset, offset + length)));
    }

    void empty() {
        visible.resize(0);
        unsynced.clear();
        emptiedUnsynced = true;
    }

    void sync() {
        applyUnsynced(durable);
        clearUnsynced();
    }

    /** Readers still see the writes, but no later sync stores them. */
    void failSync() {
        clearUnsynced();
        cachesUnwritten = true;
    }

    void forgetCached() {
        if (cachesUnwritten) {
            visible = durable.copy();
            applyUnsynced(visible);
            cachesUnwritten = false;
        }
    }

    void dropUnsynced() {
        failSync();
        forgetCached();
    }

    private void applyUnsynced(Contents contents) {
        if (emptiedUnsynced) {
            contents.resize(0);
        }
        unsynced.forEach(write -> contents.write(write.position, write.bytes, 0, write.bytes.length));
    }

    private void clearUnsynced() {
        unsynced.clear();
        emptiedUnsynced = false;
    }

    /** Changes the medium itself, under any cache. */
    void damage(Consumer<Contents> harm) {
        sync();
        harm.accept(durable);
        dropUnsynced();
    }

    @Override
    public long usedBytes() {
        return visible.size();
    }

    @Override
    public void losePower(RandomGenerator random) {
        forgetCached();
        if (unsynced.isEmpty() && !emptiedUnsynced) {
            return;
        }
        if (emptiedUnsynced && random.nextBoolean()) {
            durable.resize(0);
        }
        double keep = random.nextInt(3) == 0 ? 0 : random.nextDouble();
        for (Write write : unsynced) {
            if (random.nextDouble() < keep) {
                keepPartOf(write, random);
            }
        }
        // The size may reach the disk without the data.
        if (visible.size() > durable.size() && random.nextInt(4) == 0) {
            durable.resize(visible.size());
        }
        dropUnsynced();
    }

    private void keepPartOf(Write write, RandomGenerator random) {
        int length = write.bytes.length;
        switch (random.nextInt(3)) {
            case 0 -> durable.write(write.position, write.bytes, 0, length);
            case 1 -> durable.write(write.position, write.bytes, 0, random.nextInt(length + 1));
            default -> {
                for (int at = 0; at < length; at += TEAR_BYTES) {
                    if (random.nextInt(4) != 0) {
                        durable.write(write.position + at, write.bytes, at, Math.min(TEAR_BYTES, length - at));
                    }
                }
            }
        }
    }

    @Override
    public SimFile copy() {
        SimFile copy = new SimFile();
        copy.visible = visible.copy();
        copy.durable = visible.copy();
        return copy;
    }
}
