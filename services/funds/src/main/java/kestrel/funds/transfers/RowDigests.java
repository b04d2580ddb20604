package kestrel.funds.transfers;

import static kestrel.funds.transfers.DecidedRows.BLOCK_ROWS;

import kestrel.funds.changes.Recorder;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.RowChain;
import kestrel.protocol.operate.RetireBatch.Digest;

/**
 * Holds a repeat of a batch of transfers to the rows that were decided. A sender's own digest proves nothing, since any key
 * can send any rows under it.
 */
final class RowDigests {
    private final TransferBatches batches;
    private final Recorder recorder;
    private final RowChain chain = new RowChain();

    RowDigests(TransferBatches batches, Recorder recorder) {
        this.batches = batches;
        this.recorder = recorder;
    }

    /** Takes in the chunk's rows that have been decided, from this row of the batch on. */
    void record(int batch, long keyTag, Call.Transfers chunk, long firstRow) {
        for (long row = firstRow; row < batches.nextRow(batch); row = endOfBlock(batch, row)) {
            Digest before = row % BLOCK_ROWS == 0 ? RowChain.EMPTY : batches.rows.digest(batch, row / BLOCK_ROWS);
            if (before != null) {
                recorder.digestRows(batch, row / BLOCK_ROWS, chain(before, chunk, row, endOfBlock(batch, row)), keyTag);
            }
        }
    }

    /** A chunk that has only a part of what a block has had decided cannot be compared, so only its own sender may repeat it. */
    boolean repeats(int batch, long keyTag, Call.Transfers chunk) {
        long end =
                Math.min(batches.nextRow(batch), chunk.firstRow() + chunk.rows().size());
        for (long row = chunk.firstRow(); row < end; row = endOfBlock(batch, row)) {
            Digest decided = batches.rows.digest(batch, row / BLOCK_ROWS);
            if (decided == null) {
                continue;
            }
            boolean whole = row % BLOCK_ROWS == 0 && endOfBlock(batch, row) <= end;
            boolean same = whole
                    ? chain(RowChain.EMPTY, chunk, row, endOfBlock(batch, row)).equals(decided)
                    : batches.rows.isAllFrom(batch, row / BLOCK_ROWS, keyTag);
            if (!same) {
                return false;
            }
        }
        return true;
    }

    /** As far as it has been decided. */
    private long endOfBlock(int batch, long row) {
        return Math.min(batches.nextRow(batch), (row / BLOCK_ROWS + 1) * BLOCK_ROWS);
    }

    private Digest chain(Digest before, Call.Transfers chunk, long firstRow, long endRow) {
        return chain.extend(
                before, chunk.rows().subList((int) (firstRow - chunk.firstRow()), (int) (endRow - chunk.firstRow())));
    }
}
