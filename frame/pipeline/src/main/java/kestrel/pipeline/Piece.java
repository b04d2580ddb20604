package kestrel.pipeline;

import kestrel.pipeline.stream.Merge;
import kestrel.platform.Partner;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import kestrel.state.DerivedMachine;
import org.jspecify.annotations.Nullable;

/**
 * A derived machine's next entries of input, and then their output. Both are copies, so any thread may {@link #apply} it.
 * While a partner has it, the process's thread touches neither the piece nor the machine.
 */
public final class Piece implements Merge.Sink {
    /** A few bytes of input can cause any amount of work, so the rest waits once there is this much output. */
    private static final int OUTPUT_BYTES = 256 * 1024;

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
    private int appliedBytes;
    private long appliedStamp;
    private @Nullable Failure failure;
    private @Nullable Partner holder;
    private long ticket;

    Piece(DerivedMachine machine) {
        this.machine = machine;
    }

    @Override
    public void accept(int source, long stamp, Decoder payload) {
        input.i64(stamp).varint(source).varint(payload.remaining()).raw(payload);
    }

    /** What waits to be applied. */
    public int inputBytes() {
        return input.size() - appliedBytes;
    }

    /** Applies all the entries of each stamp, until none is left or there is much output. */
    public void apply() {
        reader.wrap(input.array(), appliedBytes, inputBytes());
        while (reader.hasRemaining() && failure == null) {
            long stamp = reader.i64();
            if (stamp != appliedStamp && output.size() >= OUTPUT_BYTES) {
                break;
            }
            appliedStamp = stamp;
            applyEntry(reader.count(), stamp, reader.blob(entry));
            appliedBytes = reader.offset();
        }
        machine.finishRun();
        if (inputBytes() == 0 || failure != null) {
            input.clear();
            appliedBytes = 0;
        }
    }

    /** Says which of a partner's tasks applies it. */
    public void lendTo(Partner partner, long task) {
        holder = partner;
        ticket = task;
    }

    boolean isLent() {
        if (holder != null && holder.hasEnded(ticket)) {
            holder = null;
        }
        return holder != null;
    }

    /** Blocks until no partner has it. */
    void takeBack() {
        if (holder != null && !holder.hasEnded(ticket)) {
            holder.drain();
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
