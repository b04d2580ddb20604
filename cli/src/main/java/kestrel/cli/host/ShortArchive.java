package kestrel.cli.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import kestrel.audit.ProgressTimeout;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.log.Folder;
import kestrel.pipeline.UnreadStretch;
import kestrel.runtime.FolderDisk;
import kestrel.runtime.Futures;

/**
 * A marker file by which a stopping funds member tells {@code kestrel down} that the end of its log is not in the
 * archive yet, so that the command can warn the operator. It is written before the stop, so it is there even if the
 * member hangs.
 */
final class ShortArchive {
    /** The first step lists every file, which is slow in a large bucket. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    private ShortArchive() {}

    static void note(ClusterFolder folder, String name, boolean isShort) {
        try {
            if (isShort) {
                Files.write(file(folder, name), new byte[0]);
            } else {
                Files.deleteIfExists(file(folder, name));
            }
        } catch (IOException _) {
            // A full disk must not keep the process from stopping, and its notes have the failure.
        }
    }

    /** Whether a process that has just stopped left its archive short. What it had no time to read back is read now. */
    static Predicate<String> check(ClusterFolder folder) {
        Map<UnreadStretch, Boolean> areShort = new HashMap<>();
        return name -> Files.exists(file(folder, name))
                || UnreadStretch.in(new Folder(
                                FolderDisk.readOnly(folder.dataDir(name)),
                                "",
                                folder.file().id()))
                        .filter(unread ->
                                areShort.computeIfAbsent(unread, _ -> isShort(folder, unread, LONGEST_SILENCE)))
                        .isPresent();
    }

    /** A network's file system blocks while its server is away, so another thread reads. */
    static boolean isShort(ClusterFolder folder, UnreadStretch unread, Duration longestSilence) {
        String archive = "the archive of " + unread.service();
        Progress.say("reading " + archive + " from the last backup on");
        AtomicLong steps = new AtomicLong();
        CompletableFuture<OptionalLong> read = CompletableFuture.supplyAsync(
                () -> unread.firstGap(
                        new Folder(
                                new ArchivePlace(folder).open(),
                                "",
                                folder.file().id()),
                        steps::incrementAndGet),
                Thread.ofPlatform().name("read-archive").daemon()::start);
        ProgressTimeout patience = new ProgressTimeout(longestSilence);
        while (!read.isDone()) {
            if (!patience.waitMore(steps.get())) {
                Progress.say(archive + " does not answer");
                return true;
            }
        }
        try {
            OptionalLong gap = Futures.join(read);
            gap.ifPresent(position -> Progress.say(archive + " is damaged or missing at position " + position));
            return gap.isPresent();
        } catch (UncheckedIOException e) {
            Progress.say(archive + " cannot be read: " + e.getMessage());
            return true;
        }
    }

    private static Path file(ClusterFolder folder, String name) {
        return folder.outputFile(name).resolveSibling(name + ".unarchived");
    }
}
