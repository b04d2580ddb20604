package kestrel.node;

import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.Piece;
import kestrel.platform.Partner;

/** The pieces of several twins that one task of a partner applies. */
final class Loan {
    private final Partner partner;
    private final List<Piece> pieces = new ArrayList<>();
    private final Runnable applyAll = this::applyAll;
    private long ticket;
    private long bytes;

    Loan(Partner partner) {
        this.partner = partner;
    }

    /** Until then nothing else may be called. */
    boolean isBack() {
        return partner.hasEnded(ticket);
    }

    void clear() {
        pieces.clear();
        bytes = 0;
    }

    void add(Piece piece) {
        pieces.add(piece);
        bytes += piece.inputBytes();
    }

    long bytes() {
        return bytes;
    }

    void handOver(Partner.Task kind) {
        ticket = partner.run(kind, applyAll);
        for (int i = 0; i < pieces.size(); i++) {
            pieces.get(i).lendTo(partner, ticket);
        }
    }

    private void applyAll() {
        for (int i = 0; i < pieces.size(); i++) {
            pieces.get(i).apply();
        }
    }
}
