package kestrel.pipeline;

import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.log.Folder;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/** Copies another process's snapshot to a local file, and checks it. */
public final class SnapshotFetch {
    /** Asks for whichever snapshot is newest. */
    public static final long NEWEST = 0;

    private final Link link;
    private final String service;
    private final Worker worker;
    private final Folder folder;
    private final String path;
    private final Predicate<SnapshotHeader> wanted;
    private final Consumer<Boolean> done;
    private long leastPosition;

    /** {@code done} gets true once the file at {@code path} is synced and intact. */
    public SnapshotFetch(
            Link link,
            String service,
            Worker worker,
            Folder folder,
            String path,
            Predicate<SnapshotHeader> wanted,
            Consumer<Boolean> done) {
        this.link = link;
        this.service = service;
        this.worker = worker;
        this.folder = folder;
        this.path = path;
        this.wanted = wanted;
        this.done = done;
    }

    public void start(long number) {
        ask(number, 0);
    }

    /** Asks for the newest. If that is from before this position, its holder first catches up, and takes a later one. */
    void startFrom(long position) {
        leastPosition = position;
        start(NEWEST);
    }

    private void ask(long number, long offset) {
        link.call(
                MessageType.READ_SNAPSHOT,
                new Encoder().text(service).varint(number).varint(offset).varint(leastPosition),
                answer -> {
                    if (answer == null || !answer.hasRemaining()) {
                        done.accept(false);
                        return;
                    }
                    long actual = answer.varint();
                    if (!wanted.test(SnapshotHeader.read(answer))) {
                        done.accept(false);
                        return;
                    }
                    Encoder piece = new Encoder().raw(answer);
                    worker.submit(() -> write(offset, piece), () -> {
                        if (piece.isEmpty()) {
                            worker.submit(this::isIntact, this::finish);
                        } else {
                            ask(actual, offset + piece.size());
                        }
                    });
                });
    }

    private void write(long offset, Encoder piece) {
        try (DiskFile file =
                offset == 0 ? folder.disk().create(path) : folder.disk().open(path)) {
            file.write(offset, piece.array(), 0, piece.size());
            file.sync();
        }
    }

    private boolean isIntact() {
        try {
            // The service may have been deleted since the last piece was written.
            if (!folder.disk().exists(path)) {
                return false;
            }
            SnapshotFile.verify(folder, path);
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }

    private void finish(boolean intact) {
        if (!intact) {
            // The sender then drops its damaged file, and offers the one before it.
            link.call(MessageType.VERIFY, new Encoder().text(service), _ -> {});
        }
        done.accept(intact);
    }
}
