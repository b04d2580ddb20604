package kestrel.replication.site;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.platform.Disk;
import kestrel.platform.Platform;
import kestrel.platform.Worker;
import kestrel.replication.site.WitnessFiles.Verdict;
import kestrel.replication.site.WitnessFiles.Word;
import kestrel.replication.watch.StorageProbeWorkers;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the {@link WitnessFiles} for a funds member, asynchronously, and remembers what they last said. It
 * has workers of its own, since storage that is unreachable may hang.
 */
final class WitnessClient {
    private static final long RETRY_NANOS = 100_000_000;

    private record Reply(@Nullable Word word, String trouble) {}

    private final Platform platform;
    private final StorageProbeWorkers readers;
    private final Runnable onEnd;
    private final Supplier<WitnessFiles> opener;

    /** Only the workers use it. */
    private volatile @Nullable WitnessFiles files;

    /** One at a time, since they share a draft. */
    private @Nullable Worker writes;

    private Word latest = Word.NONE;
    private String trouble = "it has not answered";
    private long readAt;
    private long overdueAt;

    WitnessClient(Platform platform, Supplier<Disk> disk, long pairing, String writer) {
        this(platform, disk, pairing, writer, () -> {});
    }

    /** {@code onEnd} runs whenever the witness tells of a promotion or a restore, before any other listener. */
    WitnessClient(Platform platform, Supplier<Disk> disk, long pairing, String writer, Runnable onEnd) {
        this.platform = platform;
        this.onEnd = onEnd;
        readers = new StorageProbeWorkers(platform, "witness");
        opener = () -> new WitnessFiles(disk.get(), pairing, writer);
    }

    boolean isIdle() {
        return readers.isIdle();
    }

    boolean isDue(long nowNanos) {
        return readers.hasRoom() && nowNanos >= readAt;
    }

    /** The listener runs if the witness, at some moment after this call, knew of no promotion. */
    void read(long gapNanos, Runnable ifNotPromoted) {
        readAt = platform.nanos() + 2 * gapNanos;
        readers.submit(() -> reply(WitnessFiles::read), reply -> {
            boolean answered = take(reply);
            readAt = platform.nanos() + (answered ? gapNanos : Math.min(gapNanos, RETRY_NANOS));
            overdueAt = readAt + 4 * gapNanos;
            if (answered && !saysPromoted() && !saysRestored()) {
                ifNotPromoted.run();
            }
        });
    }

    /** The listener hears whether the witness answered. */
    void begin(Consumer<Boolean> done) {
        write(WitnessFiles::begin, done);
    }

    /** The listener hears whether the attachment has ended in the wanted way. */
    void settle(long attachment, Verdict wanted, Consumer<Boolean> done) {
        write(found -> found.settle(attachment, wanted), _ -> done.accept(latest.equals(new Word(attachment, wanted))));
    }

    boolean saysPromoted() {
        return latest.verdict() == Verdict.PROMOTED;
    }

    boolean saysRestored() {
        return latest.verdict() == Verdict.RESTORED;
    }

    boolean saysDetached(long attachment) {
        return latest.verdict() == Verdict.DETACHED && latest.attachment() >= attachment;
    }

    /** Why the witness cannot be read, or an empty text. */
    String trouble() {
        return trouble.isEmpty() && platform.nanos() > overdueAt ? "it does not answer" : trouble;
    }

    private void write(Function<WitnessFiles, Word> change, Consumer<Boolean> done) {
        writes = writes == null ? platform.newWorker("witness") : writes;
        writes.submit(() -> reply(change), reply -> done.accept(take(reply)));
    }

    private boolean take(Reply reply) {
        trouble = reply.trouble;
        if (reply.word != null && reply.word.attachment() > latest.attachment()) {
            latest = reply.word;
        }
        if (saysPromoted() || saysRestored()) {
            onEnd.run();
        }
        return reply.word != null;
    }

    private Reply reply(Function<WitnessFiles, Word> question) {
        try {
            WitnessFiles opened = Objects.requireNonNullElseGet(files, opener);
            files = opened;
            return new Reply(question.apply(opened), "");
        } catch (UncheckedIOException e) {
            return new Reply(null, String.valueOf(e.getMessage()));
        }
    }
}
