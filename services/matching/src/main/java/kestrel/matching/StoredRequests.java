package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** Whole requests in paged memory, each under a number. They are kept as logged, so a new field needs no place of its own here. */
final class StoredRequests {
    /** Enough for most requests that have no label. */
    private static final int PIECE_WORDS = 5;

    private static final int PIECE_BYTES = PIECE_WORDS * Long.BYTES;

    private final RecordTable pieces;
    private final RequestCodec codec = RequestCodec.forAccepted();
    private final Encoder bytes = new Encoder();
    private final Decoder stored = new Decoder();

    StoredRequests(Memory memory) {
        pieces = memory.newTable(PIECE_WORDS);
    }

    void add(int number, Request request) {
        codec.reset();
        codec.write(request, bytes.clear());
        while (bytes.size() % PIECE_BYTES != 0) {
            bytes.u8(0);
        }
        for (int at = 0; at < bytes.size(); at += PIECE_BYTES) {
            int piece = pieces.insert(number, at);
            for (int word = 0; word < PIECE_WORDS; word++) {
                pieces.set(piece, word, Bytes.getLong(bytes.array(), at + word * Long.BYTES));
            }
        }
    }

    Request read(int number, Request into) {
        bytes.clear();
        for (int piece; (piece = pieces.find(number, bytes.size())) != NONE; ) {
            for (int word = 0; word < PIECE_WORDS; word++) {
                bytes.i64(pieces.get(piece, word));
            }
        }
        codec.reset();
        codec.read(stored.wrap(bytes).u8(), stored, into);
        return into;
    }

    void remove(int number) {
        for (int at = 0, piece; (piece = pieces.find(number, at)) != NONE; at += PIECE_BYTES) {
            pieces.remove(piece);
        }
    }
}
