package kestrel.checker.accounts;

import org.agrona.collections.Int2ObjectHashMap;

/**
 * A {@link Swing} for each asset of one account: the running bounds on what the effects added so far could do to its
 * balances.
 */
final class Swings {
    private static final Swing NONE = new Swing();

    private final Int2ObjectHashMap<Swing> assets = new Int2ObjectHashMap<>();

    void add(Effect effect) {
        Swing paying = assets.computeIfAbsent(effect.payingAsset, (int _) -> new Swing());
        Swing receiving = assets.computeIfAbsent(effect.receivingAsset, (int _) -> new Swing());
        paying.mayMove(Swing.TOTAL, -effect.paid);
        paying.mayMove(Swing.AVAILABLE, -effect.locked - effect.strayLock);
        paying.mayMove(Swing.AVAILABLE, Math.max(0, effect.released - effect.locked));
        receiving.mayMove(Swing.TOTAL, effect.received);
        receiving.mayMove(Swing.AVAILABLE, effect.received);
        receiving.mayMove(Swing.AVAILABLE, -effect.strayLock);
    }

    /** Later effects do not change the answer. */
    Swing soFar(int asset) {
        Swing swing = assets.get(asset);
        return swing == null ? NONE : swing.copy();
    }
}
