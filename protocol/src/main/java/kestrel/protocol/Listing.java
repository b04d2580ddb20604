package kestrel.protocol;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * The public part of the venue's configuration. An asset's or pair's id is its index here.
 *
 * <p>A <em>lane</em> is one consumer's part of the funds log. Lanes from 0 are the matching shards. One more lane
 * carries transfers and listings to settlement, so that a lagging settlement does not pin the funds log.
 */
public record Listing(int partitions, int shards, List<Asset> assets, List<Pair> pairs) {
    public static final long FEE_ACCOUNT = 0;

    public int partitionOf(long account) {
        return partitions == 1 ? 0 : Math.floorMod(account, partitions);
    }

    public int transferLane() {
        return shards;
    }

    public int lanes() {
        return shards + 1;
    }

    public BigDecimal lotSize(Pair pair) {
        return assets.get(pair.base()).amount(pair.lotUnits()).stripTrailingZeros();
    }

    public BigDecimal tickSize(Pair pair) {
        return assets.get(pair.quote())
                .amount(pair.tickLotUnits())
                .divide(lotSize(pair))
                .stripTrailingZeros();
    }

    /** With the asset added, whose id must be the next. */
    public Listing with(Asset asset) {
        return new Listing(partitions, shards, put(assets, asset.id(), asset), pairs);
    }

    /** With the pair changed, or added if its id is the next. */
    public Listing with(Pair pair) {
        return new Listing(partitions, shards, assets, put(pairs, pair.id(), pair));
    }

    private static <T> List<T> put(List<T> items, int index, T item) {
        List<T> changed = new ArrayList<>(items);
        if (index == items.size()) {
            changed.add(item);
        } else {
            changed.set(index, item);
        }
        return List.copyOf(changed);
    }

    public void write(Encoder out) {
        out.varint(partitions).varint(shards).list(assets, Asset::write).list(pairs, Pair::write);
    }

    public static Listing read(Decoder in) {
        return new Listing(in.count(), in.count(), in.list(Asset::read), in.list(Pair::read));
    }
}
