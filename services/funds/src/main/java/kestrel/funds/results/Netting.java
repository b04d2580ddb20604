package kestrel.funds.results;

import java.util.Arrays;
import kestrel.funds.results.Effect.Kind;
import kestrel.protocol.Encoder;

/**
 * Adds up the ledger's postings by lane, account, asset and sign before they become effects. Most are the fee account's or a
 * market maker's, so few are left for the leader to log and for its followers to make.
 */
public final class Netting {
    private static final int PLACE_BITS = 9;
    private static final long SPREAD = 0x9E37_79B9_7F4A_7C15L;

    private static final class Sum {
        boolean isUsed;
        int lane;
        long account;
        int asset;
        long units;
    }

    private final Encoder out;
    private final Sum[] sums = new Sum[2 << PLACE_BITS];
    private final int[] usedPlaces = new int[sums.length];
    private int usedCount;

    public Netting(Encoder out) {
        this.out = out;
        Arrays.setAll(sums, _ -> new Sum());
    }

    public void post(int lane, long account, int asset, long units) {
        long hash = ((account * SPREAD + asset) * SPREAD + lane) * SPREAD;
        // Credits have the even places, and debits the odd ones.
        int place = (int) (hash >>> (Long.SIZE - PLACE_BITS)) << 1 | (units < 0 ? 1 : 0);
        Sum sum = sums[place];
        if (!sum.isUsed) {
            sum.isUsed = true;
            usedPlaces[usedCount++] = place;
        } else if (sum.account == account && sum.asset == asset && sum.lane == lane && fits(sum.units, units)) {
            sum.units += units;
            return;
        } else {
            write(sum);
        }
        sum.lane = lane;
        sum.account = account;
        sum.asset = asset;
        sum.units = units;
    }

    public void flush() {
        for (int i = 0; i < usedCount; i++) {
            write(sums[usedPlaces[i]]);
            sums[usedPlaces[i]].isUsed = false;
        }
        usedCount = 0;
    }

    private void write(Sum sum) {
        if (sum.units != 0) {
            Effect.write(out, Kind.POSTING, sum.lane, sum.asset, sum.account, 0, sum.units);
        }
    }

    /** The sum is subtracted later, so its negative must fit too. */
    private static boolean fits(long a, long b) {
        return ((a ^ (a + b)) & (b ^ (a + b))) >= 0 && a + b != Long.MIN_VALUE;
    }
}
