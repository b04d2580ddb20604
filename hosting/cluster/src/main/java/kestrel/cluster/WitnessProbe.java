package kestrel.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import kestrel.bucket.BucketDisk;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.runtime.FolderDisk;

/**
 * Tries storage as a witness uses it: several writers race to make one file, of whom at most one may win, and all must then read the
 * winner's. One writer would not do, since some servers check that a name is free and store the file in two steps. Calls throw {@link
 * CommandException} if the storage fails that, and {@code UncheckedIOException} if it cannot be used.
 */
final class WitnessProbe {
    private static final int WRITERS = 6;
    private static final int RACES = 12;
    private static final int FILE_BYTES = 4096;

    private final Disk disk;
    private final String folder;

    /** Gives a draft a name, unless that is taken. */
    private final BiPredicate<String, String> storeIfAbsent;

    private WitnessProbe(Disk disk, String folder, BiPredicate<String, String> storeIfAbsent) {
        this.disk = disk;
        this.folder = folder;
        this.storeIfAbsent = storeIfAbsent;
    }

    /** It leaves a few small objects in {@code probe/}, since nothing is deleted from a bucket. */
    static void check(BucketDisk bucket) {
        BucketMove.probe(bucket);
        // A rename would first ask whether the name is taken, which spares the server most of the race.
        String folder = "probe/" + UUID.randomUUID();
        new WitnessProbe(bucket, folder, (draft, name) -> {
                    try (DiskFile file = bucket.open(draft)) {
                        return bucket.putIfAbsent(name, file);
                    }
                })
                .run();
        bucket.delete(folder);
    }

    /**
     * It leaves nothing, and does not make the folder, which must belong to the user of the funds members. This host need not be able
     * to write there; each member also checks its own mount whenever it uses the witness.
     */
    static void check(Path witness) {
        var _ = FolderDisk.ofWitness(witness).listAfresh("absent");
        Path existing = witness;
        while (!Files.isDirectory(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        if (Files.isWritable(existing)) {
            Disk disk = FolderDisk.ofWitness(existing);
            String folder = ".probe-" + UUID.randomUUID();
            try {
                new WitnessProbe(disk, folder, disk::renameIfAbsent).run();
            } finally {
                disk.list(folder).forEach(name -> disk.delete(folder + "/" + name));
                disk.delete(folder);
            }
        }
    }

    /** The races run side by side, since a server may keep each loser waiting for seconds. SeaweedFS does. */
    private void run() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            CompletableFuture.allOf(IntStream.range(0, RACES)
                            .mapToObj(race -> CompletableFuture.runAsync(() -> race("race-" + race, threads), threads))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void race(String name, ExecutorService threads) {
        String path = folder + "/" + name;
        // Whatever caches listings now has one without the file.
        var _ = disk.listAfresh(folder);
        List<Integer> winners = winners(path, threads);
        if (winners.size() > 1) {
            throw new CommandException("the witness's storage let " + winners.size()
                    + " racing writers each make the same file, so it could not decide between two sites");
        }
        byte[] stored = new byte[FILE_BYTES];
        try (DiskFile file = disk.open(path)) {
            file.read(0, stored, 0, stored.length);
        }
        // A winner whose request was repeated meets its own file, and so seems to have lost.
        int writer = winners.isEmpty() ? stored[0] : winners.getFirst();
        if (!Arrays.equals(stored, contentsOf(writer))
                || !disk.listAfresh(folder).contains(name)) {
            throw new CommandException("the witness's storage does not show the file that a writer has just made");
        }
    }

    private List<Integer> winners(String path, ExecutorService threads) {
        Phaser start = new Phaser(WRITERS);
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        try {
            for (int writer = 0; writer < WRITERS; writer++) {
                try (DiskFile draft = disk.create(draftOf(path, writer))) {
                    draft.write(0, contentsOf(writer), 0, FILE_BYTES);
                }
            }
            IntStream.range(0, WRITERS)
                    .forEach(writer -> results.add(CompletableFuture.supplyAsync(
                            () -> {
                                start.arriveAndAwaitAdvance();
                                return storeIfAbsent.test(draftOf(path, writer), path);
                            },
                            threads)));
            CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
        } finally {
            IntStream.range(0, WRITERS).forEach(writer -> disk.delete(draftOf(path, writer)));
        }
        return IntStream.range(0, WRITERS)
                .filter(writer -> results.get(writer).join())
                .boxed()
                .toList();
    }

    private static String draftOf(String path, int writer) {
        return path + "-draft-" + writer;
    }

    private static byte[] contentsOf(int writer) {
        byte[] contents = new byte[FILE_BYTES];
        Arrays.fill(contents, (byte) writer);
        return contents;
    }
}
