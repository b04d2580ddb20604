package kestrel.pipeline;

import kestrel.pipeline.stream.Merge;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import kestrel.state.DerivedMachine;
import org.jspecify.annotations.Nullable;

/**
 * A piece of work for a shard's or settlement's state machine: its next input entries, and then their output. Both are
 * copies, so any thread may {@link #apply} it. While it is lent to an offload thread, the process's thread touches
 * neither the batch nor the machine.
 */
public final class WorkBatch implements Merge.Sink {
    /** A few bytes of input can cause any amount of work, so the rest waits after this much. */
    private static final int MOST_WORK = 128 * 1024;

    private static final int BYTES_PER_ORDER_SEEN = 4;

    /** The output of some 400 requests, which take several times as long as waking a thread. */
    public static final int MUCH_WORK = 8 * 1024;

    /** The machine threw, and its state is not to be trusted. */
    record Failure(long stamp, RuntimeException cause) {}

    @FunctionalInterface
    interface Output {
        void add(long stamp, Decoder entry);
    }

    private final DerivedMachine machine;
    private final Encoder input = new Encoder();
    private final Encoder output = new Encoder();
    private final Encoder results = new Encoder();
    private final Decoder reader = new Decoder();
    private final Decoder entry = new Decoder();
    private int appliedBytes; int shard = -1;
    private long appliedStamp;
    private @Nullable Failure failure;
    private long lastWork;
    /** Clearing it is the last that a crew does with the piece, and shows the process's thread all that came before. */
    private volatile @Nullable OffloadPool holder;

    WorkBatch(DerivedMachine machine) {
        this.machine = machine;
    }

    @Override
    public void accept(int source, long stamp, Decoder payload) {
        input.i64(stamp).varint(source).varint(payload.remaining()).raw(payload);
    }

    /** What waits to be applied. */
    int inputBytes() {
        return input.size() - appliedBytes;
    }

    /**
     * Applies all the entries of each stamp, until none is left or much has been done. The process's own thread also stops
     * after an entry that was {@link #MUCH_WORK} by itself, since the next may be too.
     */
    void apply() {
        reader.wrap(input.array(), appliedBytes, inputBytes());
        boolean enough = false;
        lastWork = 0;
        while (reader.hasRemaining() && failure == null) {
            long stamp = reader.i64();
            if (stamp != appliedStamp && enough) {
                break;
            }
            appliedStamp = stamp;
            long c0 = shard == 0 && isLent() ? kestrel.protocol.Span.cpu() : 0; long t0 = System.nanoTime(); applyEntry(reader.count(), stamp, reader.blob(entry)); if (c0 != 0 && results.size() > 2048) kestrel.protocol.Span.end('U', t0, (int) (kestrel.protocol.Span.cpu() - c0), shard, stamp); if (shard >= 0 && (results.size() > 2048 || kestrel.protocol.Stamp.micros(stamp) % 4 == 0)) kestrel.protocol.Span.end('S', t0, results.size(), shard, stamp);
            appliedBytes = reader.offset();
            long work = Math.max(results.size(), machine.lastCost() * BYTES_PER_ORDER_SEEN);
            lastWork += work;
            enough |= lastWork >= MOST_WORK || (work >= MUCH_WORK && !isLent());
        }
        machine.finishRun();
        if (inputBytes() == 0 || failure != null) {
            input.clear();
            appliedBytes = 0;
        }
    }

    /** How long {@link #apply} last took, in bytes of ordinary output. */
    long lastWork() {
        return lastWork;
    }

    void lendTo(OffloadPool crew) {
        holder = crew;
    }

    void giveBack() {
        holder = null;
    }

    boolean isLent() {
        return holder != null;
    }

    /** Blocks until no crew has it. */
    void takeBack() {
        OffloadPool crew = holder;
        if (crew != null) {
            crew.recall();
        }
    }

    /** The latest stamp whose entries have been applied. */
    long appliedStamp() {
        return appliedStamp;
    }

    @Nullable
    Failure failure() {
        return failure;
    }

    void moveOutputTo(Output log, Output trades) {
        if (output.isEmpty()) {
            return;
        }
        for (reader.wrap(output); reader.hasRemaining(); ) {
            long stamp = reader.i64();
            log.add(stamp, reader.blob(entry));
            if (reader.flag()) {
                trades.add(stamp, reader.blob(entry));
            }
        }
        output.clear();
    }

    private void applyEntry(int source, long stamp, Decoder payload) {
        try {
            machine.applyInRun(source, stamp, payload, results.clear());
        } catch (RuntimeException e) {
            failure = new Failure(stamp, e);
            return;
        }
        if (!results.isEmpty()) {
            TradeExtract trades = machine.lastTrades();
            output.i64(stamp).blob(results).flag(trades != null);
            if (trades != null) {
                output.blob(trades.bytes());
            }
        }
    }
}
