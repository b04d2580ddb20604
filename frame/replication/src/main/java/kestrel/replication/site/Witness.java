package kestrel.replication.site;

import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.platform.Disk;
import kestrel.platform.Platform;
import kestrel.platform.Worker;
import kestrel.replication.site.WitnessFiles.Verdict;
import kestrel.replication.site.WitnessFiles.Word;
import org.jspecify.annotations.Nullable;

/** A member's way to the {@link WitnessFiles}, through a worker of its own, since storage that is away may hang. */
final class Witness {
    private static final long RETRY_NANOS = 100_000_000;

    private record Reply(@Nullable Word word, String trouble) {}

    private final Platform platform;
    private final Worker worker;
    private final Supplier<WitnessFiles> opener;

    /** Only the worker uses it. */
    private @Nullable WitnessFiles files;

    private Word latest = Word.NONE;
    private String trouble = "it has not answered";
    private boolean reading;
    private long readAt;
    private long overdueAt;

    Witness(Platform platform, Supplier<Disk> disk, long pairing, String writer) {
        this.platform = platform;
        worker = platform.newWorker("witness");
        opener = () -> new WitnessFiles(disk.get(), pairing, writer);
    }

    boolean isIdle() {
        return !reading;
    }

    boolean isDue(long nowNanos) {
        return !reading && nowNanos >= readAt;
    }

    /** The listener runs if the witness, at some moment after this call, knew of no promotion. */
    void read(long gapNanos, Runnable ifNotPromoted) {
        reading = true;
        ask(WitnessFiles::read, answered -> {
            reading = false;
            readAt = platform.nanos() + (answered ? gapNanos : Math.min(gapNanos, RETRY_NANOS));
            overdueAt = readAt + 4 * gapNanos;
            if (answered && !saysPromoted() && !saysRestored()) {
                ifNotPromoted.run();
            }
        });
    }

    /** The listener hears whether the witness answered. */
    void begin(Consumer<Boolean> done) {
        ask(WitnessFiles::begin, done);
    }

    /** The listener hears whether the attachment has ended in the wanted way. */
    void settle(long attachment, Verdict wanted, Consumer<Boolean> done) {
        ask(found -> found.settle(attachment, wanted), _ -> done.accept(latest.equals(new Word(attachment, wanted))));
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

    private void ask(Function<WitnessFiles, Word> question, Consumer<Boolean> done) {
        worker.submit(() -> reply(question), reply -> {
            trouble = reply.trouble;
            if (reply.word != null && reply.word.attachment() > latest.attachment()) {
                latest = reply.word;
            }
            done.accept(reply.word != null);
        });
    }

    private Reply reply(Function<WitnessFiles, Word> question) {
        try {
            files = files == null ? opener.get() : files;
            return new Reply(question.apply(files), "");
        } catch (UncheckedIOException e) {
            return new Reply(null, String.valueOf(e.getMessage()));
        }
    }
}
