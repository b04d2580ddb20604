package kestrel.checker.spread;

import java.util.Arrays;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Packer;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;

/** Gives a {@link Recording}'s records their ticks, and packs them into a stream for each pair stage. One thread owns an instance. */
final class StreamPacker implements Sink {
    private static final int STAGE_BITS = 15;

    private final ChunkQueue[] sealed;
    private final Packer[] open;
    private long tick;
    private long leastTick;

    StreamPacker(ChunkQueue[] sealed) {
        this.sealed = sealed;
        open = new Packer[sealed.length];
        Arrays.setAll(open, stage -> new Packer(sealed[stage].emptyChunk()));
    }

    /** What a record must come with in place of its tick. With {@code isLater} it gets a higher tick than the record before. */
    static long note(long micros, int stage, boolean isLater) {
        return (micros << STAGE_BITS | stage) << 1 | (isLater ? 1 : 0);
    }

    @Override
    public void accept(long[] words, int at) {
        long note = words[at + Header.TICK];
        int stage = (int) (note >> 1) & ((1 << STAGE_BITS) - 1);
        // The clock is corrected now and then, but a recording never goes back.
        tick = Math.max(Math.max(note >> (STAGE_BITS + 1), leastTick), tick + (note & 1));
        words[at + Header.TICK] = tick;
        open[stage].accept(words, at);
        if (open[stage].size() > ChunkQueue.CHUNK_BYTES - Packer.maxBytes(Recorder.MAX_RECORD_WORDS)) {
            seal(stage, tick);
        }
    }

    /** No further record gets a lower tick. */
    void advanceTo(long micros) {
        leastTick = Math.max(leastTick, micros);
    }

    /** Gives each stream that has nothing waiting its open chunk, however little is in it. */
    void flush() {
        for (int stage = 0; stage < open.length; stage++) {
            if (sealed[stage].isEmpty()) {
                seal(stage, Math.max(tick, leastTick));
            }
        }
    }

    void end() {
        for (int stage = 0; stage < open.length; stage++) {
            seal(stage, Packer.ENDED);
        }
    }

    private void seal(int stage, long chunkTick) {
        sealed[stage].add(open[stage].seal(chunkTick, sealed[stage].emptyChunk()));
    }
}
