package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.platform.Partner;
import kestrel.platform.Platform;
import org.jspecify.annotations.Nullable;

/** Partners that apply pieces from one queue. Each piece is given back as soon as it is done, so a long one holds up no other. */
public final class Crew {
    private final List<Partner> partners;
    private final Partner.Task kind;
    private final Queue<Piece> waiting = new ConcurrentLinkedQueue<>();
    private final Runnable applyWaiting = this::applyWaiting;
    private int added;

    Crew(List<Partner> partners, Partner.Task kind) {
        this.partners = partners;
        this.kind = kind;
    }

    /** Null on a host with too few cores. */
    public static @Nullable Crew hire(Platform platform, String name, int threads, Partner.Task kind) {
        List<Partner> partners = new ArrayList<>();
        for (int i = 0; i < threads; i++) {
            partners.add(platform.newPartner(threads == 1 ? name : name + "-" + i));
        }
        return partners.getFirst().hasThread() ? new Crew(partners, kind) : null;
    }

    /**
     * Wakes a partner for each piece that waits. Call it in every turn, since a partner may just have found the queue empty.
     * Returns false if every piece had come back before the call.
     */
    public boolean start() {
        boolean busy = false;
        int wanted = Math.max(1, added);
        added = 0;
        for (int i = 0; i < partners.size(); i++) {
            if (!partners.get(i).isIdle()) {
                busy = true;
            } else if (wanted > 0 && !waiting.isEmpty()) {
                var _ = partners.get(i).run(kind, applyWaiting);
                wanted--;
                busy = true;
            }
        }
        return busy;
    }

    void add(Piece piece) {
        piece.lendTo(this);
        waiting.add(piece);
        added++;
    }

    /** Blocks until every piece is back. Those that no partner has begun come back unapplied. */
    void recall() {
        for (Piece piece; (piece = waiting.poll()) != null; ) {
            piece.giveBack();
        }
        partners.forEach(Partner::drain);
    }

    private void applyWaiting() {
        for (Piece piece; (piece = waiting.poll()) != null; ) {
            piece.apply();
            piece.giveBack();
        }
    }
}
