package kestrel.funds.transfers;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Rulebook;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * A Bloom filter of the batch ids that have gone to the ledger, so that nearly every new id is known to be new without
 * asking it. It grows to 50 MiB, and beyond some tens of millions of ids only causes more searches.
 */
final class RetiredIds {
    private static final int BLOCKS = 1 << 19;
    private static final int BLOCK_WORDS = 8;
    /** Each takes nine bits of the id, to name one of a block's 512. */
    private static final int PROBES = 7;

    private final RecordTable blocks;

    RetiredIds(Memory memory) {
        blocks = memory.addedIn(Rulebook.V0_3).newTable(BLOCK_WORDS);
    }

    void add(Digest id) {
        int block = blocks.findOrInsert(id.high() & (BLOCKS - 1), 0);
        for (int probe = 0; probe < PROBES; probe++) {
            blocks.set(block, word(id, probe), blocks.get(block, word(id, probe)) | bit(id, probe));
        }
    }

    boolean mayHold(Digest id) {
        int block = blocks.find(id.high() & (BLOCKS - 1), 0);
        for (int probe = 0; probe < PROBES; probe++) {
            if (block == NONE || (blocks.get(block, word(id, probe)) & bit(id, probe)) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int word(Digest id, int probe) {
        return (int) (id.low() >>> (9 * probe + 6)) & (BLOCK_WORDS - 1);
    }

    private static long bit(Digest id, int probe) {
        return 1L << ((id.low() >>> (9 * probe)) & (Long.SIZE - 1));
    }
}
