package kestrel.checker;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Packing;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;
import kestrel.checker.recording.Varints;

/**
 * Feeds a checker several {@link Recording}s in order of time, as if one thread had recorded them all.
 *
 * <p>Each recording keeps its own order exactly. Between recordings the order may be wrong by a slice and by their clocks' error.
 * That cannot accuse the venue: what one client does reaches another only after four network hops or more.
 */
public final class RecordingMerger {
    private static final long SLICE_MICROS = 32;

    private final Sink[] stages;
    private final AtomicLong clock;

    RecordingMerger(Sink[] stages, AtomicLong clock) {
        this.stages = stages;
        this.clock = clock;
    }

    /** Returns when all recordings have ended. Each supplier gives one recording's chunks in order, and may wait for them. */
    public void merge(List<Supplier<byte[]>> recordings) {
        Reader[] readers = recordings.stream().map(Reader::new).toArray(Reader[]::new);
        for (long from = 0; from != Recording.ENDED; ) {
            long through = from + SLICE_MICROS;
            from = Recording.ENDED;
            for (Reader reader : readers) {
                from = Math.min(from, reader.play(through));
            }
        }
    }

    private final class Reader {
        private final Supplier<byte[]> chunks;
        private final Packing packing = new Packing();
        private final long[] words = new long[Packing.MAX_RECORD_WORDS];
        private ByteBuffer chunk = ByteBuffer.allocate(0);
        private long completeMicros;
        private long recordMicros;
        private boolean started;
        private int route;

        Reader(Supplier<byte[]> chunks) {
            this.chunks = chunks;
        }

        /** Passes on the records up to a time, and returns a later time before which the recording has no more. */
        long play(long throughMicros) {
            while (true) {
                if (started) {
                    if (recordMicros > throughMicros) {
                        return recordMicros;
                    }
                    finishRecord();
                } else if (chunk.hasRemaining()) {
                    route = Byte.toUnsignedInt(chunk.get());
                    recordMicros += Varints.get(chunk);
                    started = true;
                } else if (completeMicros > throughMicros) {
                    return completeMicros;
                } else {
                    chunk = ByteBuffer.wrap(chunks.get());
                    completeMicros = chunk.getLong();
                }
            }
        }

        private void finishRecord() {
            started = false;
            packing.unpack(chunk, words);
            words[Header.TICK] = route >= Recording.TICK_MOVED ? clock.incrementAndGet() : clock.get();

            stages[Recorder.stageOf(route % Recording.TICK_MOVED, stages.length)].accept(words, 0);
        }
    }
}
