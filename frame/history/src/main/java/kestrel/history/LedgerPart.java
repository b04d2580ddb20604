package kestrel.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.TradeId;

/** A part of the ledger that a {@link LedgerSearch} has ahead of it. What lies between two holds nothing that the search wants. */
sealed interface LedgerPart {
    long from();

    /** The rest of a stretch, which has yet to be looked up. */
    record Indexed(long from, Stretch stretch) implements LedgerPart {}

    /** Every entry must be read. */
    record Whole(long from, long to) implements LedgerPart {}

    /** Only these must, in this order. */
    @SuppressWarnings("ArrayRecordComponent")
    record Entries(long from, long[] positions) implements LedgerPart {}

    /** It ends before a statement begins, and the index has the account's net postings, by asset. */
    record Summed(long from, long to, Map<Integer, Long> opening) implements LedgerPart {}

    /** For a search of reversals, the index has all of it. */
    record Reversals(long from, long to, Set<TradeId> trades) implements LedgerPart {}

    /** The search ends here. */
    record TooLate(long from) implements LedgerPart {}

    /** All those from a position to the ledger's end. */
    static Frontier<LedgerPart> from(long position, Search search, long end, LedgerIndex index) {
        Finder finder = new Finder(search, end, index);
        Iterator<LedgerPart> all = Stream.iterate(
                        finder.firstAt(position), part -> part.from() < end, part -> finder.at(Finder.endOf(part)))
                .iterator();
        return new Frontier<>(index.disk(), all, Indexed.class::isInstance, part -> finder.open((Indexed) part));
    }

    /** Asks the index which parts one search wants. Safe from any thread. */
    record Finder(Search search, long end, LedgerIndex index) {
        /** So that their array stays small. */
        private static final int MAX_POSITIONS = 2048;

        private static long endOf(LedgerPart part) {
            return part instanceof Indexed indexed ? indexed.stretch.to().position() : ((Whole) part).to;
        }

        /** A page that follows another mostly fills within the same leaf, and then needs none of the files above it. */
        private LedgerPart firstAt(long position) {
            try {
                Stretch leaf = position > 0 && position == search.position() ? index.leafAt(position) : null;
                return leaf == null ? at(position) : new Indexed(position, leaf);
            } catch (MergedFile.Damaged _) {
                return at(position);
            }
        }

        private LedgerPart at(long position) {
            Stretch stretch = index.at(position);
            return stretch == null
                    ? new Whole(position, Math.min(end, index.startAfter(position)))
                    : new Indexed(position, stretch);
        }

        private List<LedgerPart> open(Indexed part) {
            Stretch stretch = part.stretch;
            long to = stretch.to().position();
            if (to > end && stretch.level() == 0) {
                return List.of(new Whole(part.from, end));
            }
            if (stretch.firstStamp() >= search.endStamp()) {
                return List.of(new TooLate(part.from));
            }
            boolean isEarlier = stretch.lastStamp() < search.fromStamp();
            if ((isEarlier && search.topic() != Search.Topic.STATEMENT)
                    || (stretch.firstStamp() >= search.toStamp() && stretch.lastStamp() < search.endStamp())) {
                return List.of();
            }
            boolean isSummed =
                    isEarlier && part.from == stretch.from() && to <= end && stretch.lastStamp() < search.endStamp();
            try {
                return stretch.level() == 0
                        ? openLeaf(part, isSummed)
                        : index.lookUp(stretch, (head, file) -> openMerged(part, isSummed, head, file));
            } catch (MalformedException | MergedFile.Damaged _) {
                index.onDamaged(stretch);
                return List.of(new Whole(part.from, Math.min(to, end)));
            }
        }

        private List<LedgerPart> openMerged(Indexed part, boolean isSummed, MergedStretch head, MergedFile file) {
            long to = part.stretch.to().position();
            if (isSummed && head.unknown() == 0) {
                Map<Integer, Long> sums = new TreeMap<>();
                file.forEach(Row.Kind.SUM, search.owner(), search.owner(), row -> sums.put((int) row.second, row.low));
                return List.of(new Summed(part.from, to, sums));
            }
            if (search.isOfReversals() && to <= end && head.unknown() == 0) {
                Set<TradeId> trades = new HashSet<>();
                file.forEach(
                        Row.Kind.REVERSED,
                        0,
                        Long.MAX_VALUE,
                        row -> trades.add(new TradeId((int) row.first, row.second)));
                return List.of(new Reversals(part.from, to, trades));
            }
            return head.partsAmong(wantedParts(file)).stream()
                    .filter(smaller -> smaller.to().position() > part.from && smaller.from() < end)
                    .<LedgerPart>map(smaller -> new Indexed(Math.max(part.from, smaller.from()), smaller))
                    .toList();
        }

        private int wantedParts(MergedFile file) {
            long owner = search.owner();
            return switch (search.topic()) {
                case FEED, GAP ->
                    file.partsWith(Row.Kind.OPERATIONS, 0, 0, _ -> true) | file.partsWith(search.accounts(), _ -> true);
                case OPERATIONS -> file.partsWith(Row.Kind.OPERATIONS, 0, 0, _ -> true);
                case RETIRED_BATCH -> file.partsWith(Row.Kind.RETIRED_BATCH, owner, search.id(), _ -> true);
                case TRADE -> file.partsWith(Row.Kind.TRADES, owner, 0, row -> row.covers(search.id()));
                case ORDER -> file.partsWith(Row.Kind.ACCOUNT, owner, 0, row -> row.covers(search.id()));
                default -> file.partsWith(Row.Kind.ACCOUNT, owner, 0, _ -> true);
            };
        }

        private List<LedgerPart> openLeaf(Indexed part, boolean isSummed) {
            long to = part.stretch.to().position();
            Map<Integer, Long> sums = new TreeMap<>();
            if (isSummed
                    && index.reader().sums(part.stretch, search.owner(), (_, asset, units) -> sums.put(asset, units))) {
                return List.of(new Summed(part.from, to, sums));
            }
            return Search.areMany(search.accounts()) ? List.of(new Whole(part.from, to)) : entriesOf(part);
        }

        private List<LedgerPart> entriesOf(Indexed part) {
            Longs all = index.reader().positions(part.stretch, hashesIn(part.stretch));
            if (search.topic() == Search.Topic.TRADE) {
                return all.size() == 0
                        ? List.of()
                        : List.of(new Whole(part.from, part.stretch.to().position()));
            }
            int first = all.countWhile(position -> position < part.from);
            int last = Math.min(all.size(), first + MAX_POSITIONS);
            List<LedgerPart> parts = new ArrayList<>();
            if (first < last) {
                parts.add(new Entries(part.from, all.copy(first, last)));
            }
            if (last < all.size()) {
                parts.add(new Indexed(all.get(last), part.stretch));
            }
            return parts;
        }

        private int[] hashesIn(Stretch stretch) {
            long from = stretch.from();
            long owner = search.owner();
            int ofOperations = Stretch.hash(from, Stretch.Key.OPERATIONS, 0, 0);
            if (search.topic().hasAccounts()) {
                // A pair changes only by an operation in the same entry.
                return LongStream.concat(
                                LongStream.of(ofOperations),
                                search.accounts().slices().stream()
                                        .flatMapToLong(Accounts.Slice::members)
                                        .map(account -> Stretch.hash(from, Stretch.Key.ACCOUNT, account, 0)))
                        .mapToInt(hash -> (int) hash)
                        .toArray();
            }
            return new int[] {
                switch (search.topic()) {
                    case OPERATIONS -> ofOperations;
                    case RETIRED_BATCH -> Stretch.hash(from, Stretch.Key.RETIRED_BATCH, owner, search.id());
                    case TRADE -> Stretch.hash(from, Stretch.Key.TRADES, owner, search.id() / Stretch.TRADE_RUN);
                    default ->
                        search.topic() == Search.Topic.ORDER && index.reader().sums(stretch, owner, (_, _, _) -> {})
                                ? Stretch.hash(from, Stretch.Key.ORDER, owner, search.id())
                                : Stretch.hash(from, Stretch.Key.ACCOUNT, owner, 0);
                }
            };
        }
    }
}
