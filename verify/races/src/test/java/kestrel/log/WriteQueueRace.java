package kestrel.log;

import java.util.List;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZI_Result;

/** A log's owner adds to its queue just as the writer takes what was there. */
@JCStressTest
@Outcome(id = "false, 20", expect = Expect.ACCEPTABLE, desc = "The write under way has both pieces.")
@Outcome(id = "true, 10", expect = Expect.ACCEPTABLE, desc = "The second piece gets a write of its own.")
@Outcome(expect = Expect.FORBIDDEN, desc = "A piece is never written, or is called durable before it is.")
@State
public class WriteQueueRace {
    private static final int PIECE_BYTES = 10;
    private static final byte[] BLOCK = new byte[2 * PIECE_BYTES];

    private final WriteQueue queue = new WriteQueue();

    public WriteQueueRace() {
        queue.add(jobAt(0));
    }

    @Actor
    public void owner(ZI_Result result) {
        result.r1 = queue.add(jobAt(PIECE_BYTES));
    }

    @Actor
    public void writer(ZI_Result result) {
        WriteQueue.Job job = queue.take();
        int written =
                job.pieces().stream().mapToInt(SegmentWriter.Piece::length).sum();
        result.r2 = written == job.end() ? written : -1;
    }

    private static WriteQueue.Job jobAt(int position) {
        var piece = new SegmentWriter.Piece(Cursor.START, position, BLOCK, position, PIECE_BYTES);
        return new WriteQueue.Job(List.of(piece), position + PIECE_BYTES, true);
    }
}
