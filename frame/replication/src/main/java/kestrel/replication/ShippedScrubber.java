package kestrel.replication;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.log.ArchiveTail;
import kestrel.log.Block;
import kestrel.log.Log;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;

/**
 * Reads what the archive holds of a funds log after the last backup, in the background, and mends it from this member's log
 * or from the other members' logs and archives.
 */
final class ShippedScrubber {
    private static final int READ_BYTES = 256 * 1024;
    private static final long RETRY_NANOS = 1_000_000_000;
    /** Passes are spaced to take at most a tenth of the time. */
    private static final int REST_PER_WORK = 9;

    private enum Read {
        GOOD,
        BAD,
        UNREACHABLE
    }

    private final Host host;
    private final ArchiveTail archive;
    private final Worker worker;
    private final List<String> peers;
    private final Block block = new Block(0);
    private final List<Consumer<String>> auditors = new ArrayList<>();

    private long backup = -1;
    private long position;
    /** The chain at the position, once entries before it have given that. */
    private OptionalInt chain = OptionalInt.empty();

    private long passEnd = -1;
    private long passStartedAt;
    private long dueAt;
    private int attempts;
    private int refusals;
    /** Where the other members were last asked in vain. */
    private long gapAt;

    private boolean busy;
    private boolean restart;
    private boolean hasGap;
    /** The backup from which a pass has read it all. */
    private long readFrom = -1;

    ShippedScrubber(Host host, ArchiveTail archive, Worker worker, List<String> peers) {
        this.host = host;
        this.archive = archive;
        this.worker = worker;
        this.peers = peers;
    }

    boolean hasGap() {
        return hasGap;
    }

    /** Whether neither this member's log nor the other members have been able to fill the gap. */
    boolean hasLastingGap() {
        return hasGap && refusals >= peers.size() && gapAt >= backup;
    }

    /** For a process that is stopping, since a gap may have been filled after the last try. It blocks. */
    void lookAtGapAgain() {
        try {
            if (hasLastingGap() && archive.read(gapAt, Long.MAX_VALUE, READ_BYTES, block)) {
                refusals = 0;
            }
        } catch (UncheckedIOException _) {
            // The gap stands.
        }
    }

    boolean hasReadFrom(long lastBackup) {
        return readFrom == lastBackup;
    }

    /** Entries have been left out of the archive. */
    void suspect() {
        readFrom = -1;
        restart = true;
    }

    /** Reads it all now, and describes where that fails; an empty text means nowhere. */
    void verify(Consumer<String> done) {
        auditors.add(done);
        restart = true;
    }

    /** The archive has failed, and is not read until it works again. */
    void giveUp(String problem) {
        restart = false;
        tellAuditors(problem);
        suspect();
    }

    /** The archive should hold all from {@code lastBackup} to {@code shipped}. */
    long step(long nowNanos, Log log, long lastBackup, long shipped) {
        restart |= lastBackup != backup;
        backup = lastBackup;
        if (!busy && (restart || nowNanos >= dueAt)) {
            checkNext(nowNanos, log, shipped);
        }
        return busy ? Agent.IDLE : dueAt;
    }

    private void checkNext(long nowNanos, Log log, long shipped) {
        if (restart || passEnd < 0) {
            restart = false;
            position = backup;
            chain = OptionalInt.empty();
            passEnd = shipped;
            passStartedAt = nowNanos;
        }
        if (position >= passEnd) {
            finishPass(nowNanos);
            return;
        }
        busy = true;
        long from = position;
        long end = passEnd;
        attempt(() -> archive.read(from, end, READ_BYTES, block) && follows(), read -> {
            switch (read) {
                case GOOD -> advance();
                case BAD -> mend(log);
                case UNREACHABLE -> {
                    tellAuditors(Damage.UNREACHABLE);
                    retryLater();
                }
            }
        });
    }

    /** Answers another member's question for the entries at a position, which may reach up to {@code settled}. */
    void serve(Log log, long settled, long at, Consumer<Encoder> answer) {
        Block entries = new Block(0);
        attempt(() -> readLog(log, at, settled, entries) || archive.read(at, settled, READ_BYTES, entries), read -> {
            Encoder out = new Encoder();
            if (read == Read.GOOD) {
                entries.write(at, entries.end(), out);
            }
            answer.accept(out);
        });
    }

    private void advance() {
        long bytes = block.end() - position;
        position = block.end();
        refusals = position > gapAt ? 0 : refusals;
        chain = OptionalInt.of(block.chainAt(position));
        busy = false;
        long awaitedBytes = hasReadFrom(backup) ? 0 : passEnd - backup;
        dueAt = host.bookScrub(bytes, hasGap || !auditors.isEmpty() ? Long.MAX_VALUE : awaitedBytes);
    }

    private void finishPass(long nowNanos) {
        if (hasGap) {
            hasGap = false;
            host.platform().note("the archived funds log is whole again");
        }
        tellAuditors("");
        readFrom = backup;
        passEnd = -1;
        dueAt = nowNanos
                + Math.max(host.tuning().nanos(Setting.SCRUB_INTERVAL_MS), REST_PER_WORK * (nowNanos - passStartedAt));
    }

    private void mend(Log log) {
        if (!hasGap) {
            hasGap = true;
            host.platform()
                    .note("the archived funds log is damaged or missing at position " + position + ", so a restore"
                            + " would stop short; mending it. If that does not end, take a new backup");
        }
        long at = position;
        long end = passEnd;
        attempt(() -> readLog(log, at, end, block) && follows(), read -> {
            if (read == Read.GOOD) {
                write();
            } else {
                // Not sooner, since members that begin a file at once can hide each other's entries for a moment.
                tellAuditors(Damage.gapAt(at));
                askPeer();
            }
        });
    }

    private void askPeer() {
        host.mesh()
                .link(peers.get(attempts++ % peers.size()))
                .call(MessageType.READ_SHIPPED, new Encoder().varint(position), answer -> {
                    if (answer != null
                            && answer.hasRemaining()
                            && block.read(answer).start() == position
                            && follows()) {
                        write();
                    } else {
                        refusals += answer == null ? 0 : 1;
                        gapAt = position;
                        retryLater();
                    }
                });
    }

    private void write() {
        long at = position;
        attempt(
                () -> {
                    if (!host.archiveVisits.isThere()) {
                        return false;
                    }
                    archive.mend(block);
                    return archive.read(at, Long.MAX_VALUE, READ_BYTES, block) && follows();
                },
                read -> {
                    if (read == Read.GOOD) {
                        advance();
                    } else {
                        tellAuditors(Damage.gapAt(at));
                        retryLater();
                    }
                });
    }

    private static boolean readLog(Log log, long at, long end, Block into) {
        return at < end && log.segments().read(at, end, READ_BYTES, into) && !into.isEmpty();
    }

    private boolean follows() {
        return chain.isEmpty() || block.chainAt(block.start()) == chain.getAsInt();
    }

    /** One who has asked since the pass began waits for the next. */
    private void tellAuditors(String problem) {
        if (!restart) {
            List<Consumer<String>> told = List.copyOf(auditors);
            auditors.clear();
            told.forEach(auditor -> auditor.accept(problem));
        }
    }

    private void attempt(BooleanSupplier task, Consumer<Read> done) {
        worker.submit(
                () -> {
                    try {
                        return task.getAsBoolean() ? Read.GOOD : Read.BAD;
                    } catch (UncheckedIOException _) {
                        return Read.UNREACHABLE;
                    }
                },
                done);
    }

    private void retryLater() {
        busy = false;
        dueAt = host.platform().nanos() + RETRY_NANOS;
    }
}
