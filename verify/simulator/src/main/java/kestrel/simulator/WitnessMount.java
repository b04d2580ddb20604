package kestrel.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * A simulated network mount of the witness's or the archive's storage on one machine. It can fail, or be unmounted and
 * show the empty folder underneath.
 */
final class WitnessMount implements Disk {
    enum State {
        MOUNTED,
        FAILING,
        UNMOUNTED
    }

    private final Disk witness;
    private final Disk underneath;
    State state = State.MOUNTED;

    WitnessMount(Disk witness, Disk underneath) {
        this.witness = witness;
        this.underneath = underneath;
    }

    @Override
    public DiskFile open(String path) {
        return disk().open(path);
    }

    @Override
    public DiskFile create(String path) {
        return disk().create(path);
    }

    @Override
    public boolean exists(String path) {
        return disk().exists(path);
    }

    @Override
    public List<String> list(String folder) {
        return disk().list(folder);
    }

    @Override
    public void rename(String from, String to) {
        disk().rename(from, to);
    }

    @Override
    public void delete(String path) {
        disk().delete(path);
    }

    @Override
    public void syncFolder(String folder) {
        disk().syncFolder(folder);
    }

    @Override
    public long freeBytes() {
        return disk().freeBytes();
    }

    @Override
    public long capacityBytes() {
        return disk().capacityBytes();
    }

    private Disk disk() {
        return switch (state) {
            case MOUNTED -> witness;
            case UNMOUNTED -> underneath;
            case FAILING -> throw new UncheckedIOException(new IOException("the storage is out of reach"));
        };
    }
}
