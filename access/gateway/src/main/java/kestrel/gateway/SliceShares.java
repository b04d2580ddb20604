package kestrel.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.protocol.client.Accounts;

/**
 * Limits how many ranges and moduli of accounts one key may subscribe to on a gateway. Every event is looked up in the
 * {@link SubscriptionIndex}, so one key's intricate subscriptions would slow all reports.
 */
final class SliceShares {
    /** A lookup visits each. */
    static final int MAX_MODULI = Accounts.MAX_MODULI;

    /** Those of a subscription beyond its first, for each of which a lookup may find it once more. */
    static final int MAX_FURTHER_MODULI = 256;

    /** A change sorts them again. */
    static final int MAX_SLICES = 1 << 16;

    static final String RULE = "a key's subscriptions on a gateway may have " + MAX_SLICES + " slices, " + MAX_MODULI
            + " different moduli, and " + MAX_FURTHER_MODULI + " moduli beyond the first of each";

    private static final class Share {
        final Map<Integer, Integer> moduli = new HashMap<>();
        int furtherModuli;
        int slices;

        void add(Accounts accounts, int sign) {
            List<Integer> used = accounts.moduli();
            used.forEach(modulus -> moduli.merge(modulus, sign, (had, more) -> had + more == 0 ? null : had + more));
            furtherModuli += sign * Math.max(0, used.size() - 1);
            slices += sign * accounts.slices().size();
        }
    }

    private final Map<String, Share> shares = new HashMap<>();

    /** Whether it could be served if the key had no other. */
    static boolean canFit(Accounts accounts) {
        return accounts.moduli().size() <= MAX_MODULI;
    }

    boolean tryTake(String keyId, Accounts accounts) {
        Share share = shares.computeIfAbsent(keyId, _ -> new Share());
        // Plain ranges always fit, so that a session which moves cannot lose their place to another modulus.
        boolean addsModulus = accounts.moduli().stream().anyMatch(each -> each > 1 && !share.moduli.containsKey(each));
        share.add(accounts, 1);
        boolean fits = (!addsModulus || share.moduli.size() <= MAX_MODULI)
                && share.furtherModuli <= MAX_FURTHER_MODULI
                && share.slices <= MAX_SLICES;
        if (!fits) {
            share.add(accounts, -1);
        }
        return fits;
    }

    void release(String keyId, Accounts accounts) {
        Objects.requireNonNull(shares.get(keyId)).add(accounts, -1);
    }
}
