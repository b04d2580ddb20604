package kestrel.protocol;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The public part of the venue's configuration. An asset's or pair's id is its index here.
 *
 * <p>A <em>lane</em> is one consumer's part of the funds log. Lanes from 0 are the matching shards. One more lane
 * carries transfers and listings to settlement, so that a lagging settlement does not pin the funds log.
 *
 * @param splits for each funds partition that was added later, in order, the one that gave it half of its accounts
 */
public record Listing(
        int partitions, int shards, List<Asset> assets, List<Pair> pairs, List<Integer> splits, Standing standing) {
    public static final long FEE_ACCOUNT = 0;
    public static final String NAME_RULE =
            "up to 32 letters, digits and . _ - / :, with a letter or digit first and last";

    private static final int STANDING_VERSION = 1;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9._/:-]{0,30}[A-Za-z0-9])?");

    /** Of an asset or a pair: nothing that a spreadsheet would take for a formula, or that CSV would have to quote. */
    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    /** A new venue's. */
    public Listing(int partitions, int shards, List<Asset> assets, List<Pair> pairs) {
        this(partitions, shards, assets, pairs, List.of(), Standing.PLAIN);
    }

    /** The number of the history that the venue is in. */
    public long history() {
        return historyAt(Long.MAX_VALUE);
    }

    /** The history of what the venue dated with this time. With its pair and number, it identifies a trade for good. */
    public long historyAt(long timeMicros) {
        List<History> histories = standing.histories();
        for (int i = histories.size() - 1; i >= 0; i--) {
            if (timeMicros > histories.get(i).afterMicros()) {
                return histories.get(i).number();
            }
        }
        return History.FIRST;
    }

    /** Whether the whole venue is stopped, withdrawals included. */
    public boolean isHalted() {
        return standing.halted();
    }

    public boolean hasBreakers() {
        return pairs.stream().anyMatch(pair -> pair.protection().breaker().isOn());
    }

    public Listing with(Standing next) {
        return new Listing(partitions, shards, assets, pairs, splits, next);
    }

    public int partitionOf(long account) {
        return partitions == 1 ? 0 : partitionOf(account, splits.size());
    }

    /** How many partitions the venue began with. */
    public int firstPartitions() {
        return partitions - splits.size();
    }

    /** Where the account was after so many splits. */
    public int partitionOf(long account, int splitCount) {
        int first = firstPartitions();
        int partition = Math.floorMod(account, first);
        // Each split of the account's partition is decided by the next bit.
        for (int split = 0, bit = 0; split < splitCount; split++) {
            if (splits.get(split) == partition && (Math.floorDiv(account, first) >> bit++ & 1) == 1) {
                partition = first + split;
            }
        }
        return partition;
    }

    /** The partition, among those that the venue began with, that this one is or was split from. */
    public int founder(int partition) {
        return ancestor(partition, firstPartitions());
    }

    /** The partition that had this one's accounts when there were so many. */
    public int ancestor(int partition, int partitionCount) {
        return partition < partitionCount
                ? partition
                : ancestor(splits.get(partition - firstPartitions()), partitionCount);
    }

    /** The partition holds one account in every so many. */
    public long dilution(int partition) {
        int first = firstPartitions();
        long dilution = partition < first
                ? first
                : 2 * withFirstSplits(partition - first).dilution(splits.get(partition - first));
        return dilution << Collections.frequency(splits, partition);
    }

    /** Accounts that differ by this are in the same partition. */
    public long period() {
        return IntStream.range(0, partitions).mapToLong(this::dilution).max().orElseThrow();
    }

    /** With one more partition, which takes every other account of {@code from}. */
    public Listing withSplit(int from) {
        return new Listing(partitions + 1, shards, assets, pairs, put(splits, splits.size(), from), standing);
    }

    public int transferLane() {
        return shards;
    }

    public int lanes() {
        return shards + 1;
    }

    /** Each pair once, with its latest id and terms. */
    public List<Pair> latestPairs() {
        return pairs.stream().filter(pair -> pair.state() != PairState.RELISTED).toList();
    }

    /** All the ids and terms that the pair has had, oldest first. */
    public List<Pair> listingsOf(Pair pair) {
        return pair.hasPredecessor() || pair.state() == PairState.RELISTED
                ? pairs.stream()
                        .filter(other -> other.origin() == pair.origin())
                        .toList()
                : List.of(pair);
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

    /** In the quote asset, or zero if there is none. */
    public BigDecimal minValue(Pair pair) {
        return assets.get(pair.quote())
                .amount(pair.protection().minValueUnits())
                .stripTrailingZeros();
    }

    /** In the base asset, or zero if there is none. */
    public BigDecimal maxQuantity(Pair pair) {
        return lotSize(pair)
                .multiply(BigDecimal.valueOf(pair.protection().maxLots()))
                .stripTrailingZeros();
    }

    /** With the asset added, whose id must be the next. */
    public Listing with(Asset asset) {
        return new Listing(partitions, shards, put(assets, asset.id(), asset), pairs, splits, standing);
    }

    /** With the pair changed, or added if its id is the next. */
    public Listing with(Pair pair) {
        return new Listing(partitions, shards, assets, put(pairs, pair.id(), pair), splits, standing);
    }

    private Listing withFirstSplits(int count) {
        return new Listing(firstPartitions() + count, shards, assets, pairs, splits.subList(0, count), standing);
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

    /** No venue has zero partitions, so a zero there announces a standing that is not plain. */
    public void write(Encoder out) {
        if (!standing.equals(Standing.PLAIN)) {
            standing.write(out.u8(0).u8(STANDING_VERSION));
        }
        out.varint(partitions).varint(shards).list(assets, Asset::write).list(pairs, Pair::write);
        out.list(splits, (from, to) -> to.varint(from));
    }

    public static Listing read(Decoder in) {
        int partitions = in.count();
        Standing standing = Standing.PLAIN;
        if (partitions == 0) {
            int version = in.u8();
            if (version != STANDING_VERSION) {
                throw new UnknownFormatException("the venue's standing", version, STANDING_VERSION);
            }
            standing = Standing.read(in);
            partitions = in.count();
        }
        Listing listing = new Listing(
                partitions, in.count(), in.list(Asset::read), in.list(Pair::read), in.list(Decoder::count), standing);
        if (!listing.splits.isEmpty() && listing.splits.size() >= listing.partitions) {
            throw new MalformedException("a listing has more splits than partitions");
        }
        return listing;
    }
}
