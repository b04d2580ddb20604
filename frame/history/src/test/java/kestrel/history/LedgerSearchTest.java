package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Transfer;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.simworld.SimDisk;
import kestrel.state.RetiredBatches.Retirements;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds searches by the index to a plain reading of the records that were written. */
@Tag("slow")
class LedgerSearchTest {
    private static final int ENTRIES = 3000;
    private static final int SEGMENT_BYTES = 16 * 1024;
    /** For an index of three levels. */
    private static final int SMALL_SEGMENT_BYTES = 2048;

    private static final long BUSY = 1;
    private static final int ACCOUNTS = 300;

    private record Posting(long account, int asset, long units) {}

    /** A retired batch has the negative of its id in place of a trade's number. */
    private record Written(
            long time, long stamp, LedgerRecord kind, List<Posting> postings, List<List<Long>> orders, long tradeSeq) {}

    private final CountingDisk indexDisk = new CountingDisk();
    private final SimDisk disk = indexDisk.files;
    private final Folder indexFolder = new Folder(indexDisk, "index", 7);
    private final Drafts drafts = new Drafts(indexFolder, "twin", _ -> true);
    private final List<Written> written = new ArrayList<>();
    private final LogFiles files = new LogFiles();
    private LedgerIndex index = new LedgerIndex(drafts, SEGMENT_BYTES);

    private boolean isDue;

    @Test
    void everySearchFindsWhatTheLedgerHoldsWithOrWithoutTheIndex() {
        writeLedger(1);
        requireRightAnswers();
        indexAll();
        assertThat(disk.list("index")).hasSizeGreaterThan(5);
        requireRightAnswers();
    }

    @Test
    void pagesThatEndAsEarlyAsTheyCanAddUpToTheSameAnswers() {
        writeLedger(1);
        indexAll();
        isDue = true;
        requireRightAnswers();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergedIndexGivesTheSameAnswersAlsoAfterAStart(boolean isHurried) {
        isDue = isHurried;
        indexDisk.readsAtOnce = isHurried ? 32 : 1;
        writeLedger(1);
        startAndMerge();
        index = new LedgerIndex(drafts, SMALL_SEGMENT_BYTES);
        indexAll();

        assertThat(index.from(0)).first().extracting(Stretch::level).isEqualTo(2);
        requireRightAnswers();
        assertThat(new ReversedTrades().since(0, files, index)).hasSize(reversalsFrom(0));
    }

    @Test
    void mergedFilesThatAreDamagedOrOfAnotherHistoryGiveNoWrongAnswerAndAreMadeAgain() {
        writeLedger(2);
        startAndMerge();
        writeLedger(1);
        startAndMerge();
        Random random = new Random(5);
        Map<String, byte[]> merged = new TreeMap<>();
        List.copyOf(index.from(0)).forEach(root -> collectMerged(root, merged));
        merged.forEach((path, bytes) -> {
            if (random.nextBoolean()) {
                disk.delete(path);
            } else {
                disk.flipBit(path, bytes.length - 1 - random.nextInt(20), 0);
            }
        });

        require(Search.of(Search.Topic.ACCOUNT, BUSY, 0));
        requireLatest(BUSY, 100_000, Long.MAX_VALUE, 0);
        indexAll();
        merge(new LedgerMerger(drafts, index), false);

        merged.forEach((path, bytes) -> assertThat(disk.readAll(path)).as(path).isEqualTo(bytes));
        requireRightAnswers();
    }

    @Test
    void whatWasLostBeforeItWasMergedIsNotDenied() {
        writeLedger(1);
        index = new LedgerIndex(drafts, SMALL_SEGMENT_BYTES);
        indexAll();
        Folder folder = new Folder(disk, "ledger1", 7);
        String lost = folder.numbered(folder.numbers(".segment").get(5), ".segment");
        disk.rename(lost, folder.file("away"));
        files.open(new Segments(new Folder(disk, "trimmed", 7)), () -> new Segments(folder), files.end());
        LedgerMerger merger = new LedgerMerger(drafts, index);

        assertThatThrownBy(() -> merge(merger, false)).isInstanceOf(LogFiles.Unreadable.class);
        merge(merger, true);
        assertThat(index.from(0)).first().extracting(Stretch::level).isEqualTo(2);
        assertThatThrownBy(() -> require(Search.of(Search.Topic.ACCOUNT, BUSY, 0)))
                .isInstanceOf(LogFiles.Unreadable.class);

        disk.rename(folder.file("away"), lost);
        requireRightAnswers();
    }

    @Test
    void anIndexedSearchReadsOnlyTheEntriesThatItNeeds() {
        writeLedger(1);
        indexAll();
        Search late = Search.of(Search.Topic.STATEMENT, BUSY, 0).between(Stamp.at(ENTRIES - 5), Long.MAX_VALUE);
        try (DiskFile first = disk.open(new Folder(disk, "ledger1", 7).numbered(0, ".segment"))) {
            first.write(0, new byte[SEGMENT_BYTES], 0, SEGMENT_BYTES);
        }
        require(late);
        assertThatThrownBy(() -> require(Search.of(Search.Topic.ACCOUNT, BUSY, 0)))
                .isInstanceOf(LogFiles.Unreadable.class);
    }

    @Test
    void aDamagedIndexFileIsPassedOverAndMadeAgain() {
        writeLedger(1);
        indexAll();
        try (DiskFile file = disk.open(Stretch.path(indexFolder, 0))) {
            for (long at = Stretch.HEADER_BYTES; at < file.size(); at += 97) {
                file.write(at, new byte[] {0x55}, 0, 1);
            }
        }
        disk.delete("index/" + disk.list("index").get(2));
        requireRightAnswers();
        assertThat(index.hasWork(files.end())).isTrue();
        indexAll();
        requireRightAnswers();
        assertThat(index.hasWork(files.end())).isFalse();
    }

    @Test
    void theIndexOfAnotherHistoryIsReplaced() {
        writeLedger(1);
        indexAll();
        writeLedger(2);
        index = new LedgerIndex(drafts, SEGMENT_BYTES);
        indexAll();
        requireRightAnswers();
    }

    @Test
    void anArchiveOfAnotherHistoryGivesNothingWhereTheLogHasEntries() {
        writeLedger(1);
        indexAll();
        writeLedger(2);
        Segments undone = new Segments(new Folder(disk, "ledger1", 7));
        files.open(new Segments(new Folder(disk, "ledger2", 7)), () -> undone, files.end());
        index = new LedgerIndex(drafts, SEGMENT_BYTES);
        indexAll();
        requireRightAnswers();
    }

    @Test
    void damageInTheLogIsReadFromTheArchive() {
        writeLedger(1);
        Folder own = new Folder(disk, "ledger1", 7);
        Segments log = new Segments(own);
        Folder copy = new Folder(disk, "copy", 7);
        for (long start : log.starts()) {
            assertThat(new Archive(copy, "twin")
                            .store(
                                    log,
                                    start,
                                    Objects.requireNonNullElse(log.starts().higher(start), files.end()),
                                    new Block(SEGMENT_BYTES)))
                    .isTrue();
        }
        disk.flipBit(log.path(0), SEGMENT_BYTES / 2, 0);
        files.open(log, () -> new Segments(copy), files.end());
        indexAll();
        requireRightAnswers();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatFollowsAGapIsFoundAndNothingInItIsDenied(boolean isIndexedFirst) {
        writeLedger(1);
        Folder folder = new Folder(disk, "ledger1", 7);
        List<Long> starts = List.copyOf(new Segments(folder).starts());
        long lostStamp = files.at(starts.get(5), LogFiles.BULK_BYTES).stamp();
        long lostTrade = written.stream()
                .filter(record -> record.stamp > lostStamp && record.kind == LedgerRecord.TRADE)
                .findFirst()
                .orElseThrow()
                .tradeSeq;
        long afterGap = files.at(starts.get(6), LogFiles.BULK_BYTES).stamp() + 1;
        if (isIndexedFirst) {
            indexAll();
        }
        String lost = folder.numbered(starts.get(5), ".segment");
        disk.rename(lost, folder.file("away"));
        files.open(new Segments(new Folder(disk, "trimmed", 7)), () -> new Segments(folder), files.end());
        if (!isIndexedFirst) {
            assertThatThrownBy(this::indexAll).isInstanceOf(LogFiles.Unreadable.class);
            index.work(files, true);
            indexAll();
        }
        ReversedTrades reversed = new ReversedTrades();
        LongFunction<Set<TradeId>> since = stamp -> reversed.since(stamp, files, index);

        require(Search.of(Search.Topic.ACCOUNT, BUSY, 0).between(afterGap, Long.MAX_VALUE));
        require(Search.feedOf(Accounts.modulo(7, 3)).between(afterGap, Long.MAX_VALUE));
        require(Search.of(
                Search.Topic.TRADE,
                0,
                written.stream().mapToLong(Written::tradeSeq).max().orElseThrow()));
        requireLatest(BUSY, 500, Long.MAX_VALUE, 0);
        Set<TradeId> later = Set.copyOf(since.apply(afterGap));
        for (ThrowingCallable needsTheGap : List.<ThrowingCallable>of(
                () -> require(Search.of(Search.Topic.ACCOUNT, BUSY, 0).between(lostStamp + 1, Long.MAX_VALUE)),
                () -> require(Search.of(Search.Topic.TRADE, 0, lostTrade)),
                () -> requireLatest(BUSY, 100_000, Long.MAX_VALUE, 0),
                () -> since.apply(lostStamp))) {
            assertThatThrownBy(needsTheGap).isInstanceOf(LogFiles.Unreadable.class);
        }
        if (!isIndexedFirst) {
            assertThatThrownBy(() ->
                            require(Search.of(Search.Topic.STATEMENT, BUSY, 0).between(afterGap, Long.MAX_VALUE)))
                    .isInstanceOf(LogFiles.Unreadable.class);
        }

        disk.rename(folder.file("away"), lost);
        assertThat(later).hasSizeGreaterThanOrEqualTo(reversalsFrom(afterGap));
        assertThat(since.apply(0)).hasSize(reversalsFrom(0));
        requireRightAnswers();
        if (!isIndexedFirst) {
            index.retryGaps();
            indexAll();
            assertThat(index.at(starts.get(5))).isNotNull();
            requireRightAnswers();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBatchsRetirementsAreAllGivenOrElseThoseAfterTheGap(boolean isIndexedFirst) {
        writeLedger(1);
        Folder folder = new Folder(disk, "ledger1", 7);
        List<Long> starts = List.copyOf(new Segments(folder).starts());
        long lostFrom = files.at(starts.get(5), LogFiles.BULK_BYTES).stamp();
        long lostTo = files.at(starts.get(6), LogFiles.BULK_BYTES).stamp();
        if (isIndexedFirst) {
            indexAll();
        }
        disk.delete(folder.numbered(starts.get(5), ".segment"));
        files.open(new Segments(new Folder(disk, "trimmed", 7)), () -> new Segments(folder), files.end());

        int stoppedByTheGap = 0;
        for (long id = 1; id < 50; id++) {
            long wanted = -id;
            List<Long> stamps = written.stream()
                    .filter(record -> record.tradeSeq == wanted)
                    .map(Written::stamp)
                    .toList();
            Search search = Search.retirementsOf(new RetireBatch.Digest(-7, id));
            Page page = new LedgerSearch(search, files, index).run();
            Retirements known = BatchFinder.extend(Retirements.NONE, page);

            assertThat(page.next()).isEqualTo(Page.END);
            assertThat(known.followGap())
                    .isEqualTo(!isIndexedFirst || stamps.stream().anyMatch(at -> at >= lostFrom && at < lostTo));
            assertThat(known.found())
                    .hasSameSizeAs(stamps.stream()
                            .filter(at -> !known.followGap() || at >= lostTo)
                            .toList());
            if (known.followGap()) {
                stoppedByTheGap++;
                Search ofEarlierRelease = Search.of(Search.Topic.RETIRED_BATCH, -7, id);
                assertThatThrownBy(() -> require(ofEarlierRelease)).isInstanceOf(LogFiles.Unreadable.class);
            }
        }
        assertThat(stoppedByTheGap).isPositive();
    }

    @Test
    void filesThatAreThereAndUnreadableAreAGapToo() {
        writeLedger(1);
        Folder folder = new Folder(disk, "ledger1", 7);
        List<Long> starts = List.copyOf(new Segments(folder).starts());
        int firstSound = starts.size() - 2;
        long afterGap = files.at(starts.get(firstSound), LogFiles.BULK_BYTES).stamp() + 1;
        for (long start : starts.subList(1, firstSound)) {
            disk.delete(folder.numbered(start, ".segment"));
            disk.create(folder.numbered(start, ".segment")).close();
        }
        files.open(new Segments(new Folder(disk, "trimmed", 7)), () -> new Segments(folder), files.end());

        require(Search.of(Search.Topic.ACCOUNT, BUSY, 0).between(afterGap, Long.MAX_VALUE));
        assertThatThrownBy(
                        () -> require(Search.of(Search.Topic.ACCOUNT, BUSY, 0).between(afterGap - 1, Long.MAX_VALUE)))
                .isInstanceOf(LogFiles.Unreadable.class);
    }

    private int reversalsFrom(long stamp) {
        return (int) written.stream()
                .filter(record ->
                        record.stamp >= stamp && record.kind == LedgerRecord.OPERATION && !record.postings.isEmpty())
                .count();
    }

    private void startAndMerge() {
        index = new LedgerIndex(drafts, SMALL_SEGMENT_BYTES);
        indexAll();
        merge(new LedgerMerger(drafts, index), false);
    }

    private void merge(LedgerMerger merger, boolean areGapsLost) {
        while (merger.hasWork() || index.hasWork(files.end())) {
            try {
                indexAll();
                merger.work(files, areGapsLost);
            } catch (MergedFile.Damaged _) {
                // The index has noted it.
            } catch (LogFiles.Unreadable gap) {
                if (!areGapsLost) {
                    throw gap;
                }
            }
        }
    }

    private void collectMerged(Stretch stretch, Map<String, byte[]> into) {
        if (stretch.level() > 0) {
            into.put(stretch.path(indexFolder), disk.readAll(stretch.path(indexFolder)));
            index.partsOf(stretch).forEach(part -> collectMerged(part, into));
        }
    }

    private void indexAll() {
        while (index.hasWork(files.end())) {
            index.work(files, false);
        }
    }

    private void requireRightAnswers() {
        require(Search.of(Search.Topic.RETIRED_BATCH, -7, 5));
        for (Accounts accounts : List.of(
                Accounts.range(BUSY, BUSY), Accounts.range(5, 9).plus(Accounts.range(8, 30)), Accounts.modulo(7, 3))) {
            require(Search.gapOf(accounts));
            require(Search.gapOf(accounts).between(Stamp.at(ENTRIES / 3), Stamp.at(ENTRIES / 2)));
            require(Search.feedOf(accounts).between(Stamp.at(ENTRIES / 3), Stamp.at(ENTRIES / 2)));
        }
        Random random = new Random(3);
        for (int i = 0; i < 40; i++) {
            long account = i < 8 ? i % 2 : random.nextInt(ACCOUNTS);
            long from = Stamp.at(random.nextInt(ENTRIES));
            require(Search.of(Search.Topic.STATEMENT, account, 0)
                    .between(from, from + Stamp.at(random.nextInt(ENTRIES))));
            require(Search.of(Search.Topic.ACCOUNT, account, 0));
            requireLatest(account, 1 + i * 25, i % 3 == 0 ? Long.MAX_VALUE : from, isDue ? 0 : i % 5);
            require(Search.of(Search.Topic.ORDER, account, random.nextInt(5)));
            require(Search.of(Search.Topic.TRADE, 0, 1 + random.nextInt(2 * ENTRIES)));
        }
        require(Search.of(Search.Topic.OPERATIONS, 0, 0));
    }

    private void requireLatest(long account, int count, long newestStamp, long skipped) {
        List<Fill> fills = new ArrayList<>();
        for (long newest = newestStamp, given = skipped; newest != Page.END; ) {
            Search search = Search.latest(account, count - fills.size(), newest, given, Long.MAX_VALUE);
            Page page = run(new LatestTrades(search.forKey("key"), files, index));
            fills.addAll(page.fillsOf(account));
            given = (page.next() == newest ? given : 0)
                    + page.entries().stream()
                            .filter(entry -> entry.stamp() == page.next())
                            .count();
            newest = page.next();
        }
        assertThat(fills)
                .map(Fill::tradeSeq)
                .isEqualTo(written.reversed().stream()
                        .filter(record -> record.kind == LedgerRecord.TRADE && record.stamp <= newestStamp)
                        .filter(record -> record.orders.stream().anyMatch(order -> order.getFirst() == account))
                        .skip(skipped)
                        .limit(count)
                        .map(Written::tradeSeq)
                        .toList());
    }

    private void require(Search search) {
        List<Written> found = new ArrayList<>();
        Map<Integer, Long> opening = new TreeMap<>();
        for (long next = 0; next != Page.END; ) {
            Encoder sent = new Encoder();
            run(new LedgerSearch(search.from(next), files, index)).write(sent);
            Page page = Page.read(new Decoder().wrap(sent));
            page.opening().forEach((asset, units) -> opening.merge(asset, units, Long::sum));
            page.forEachRecord((stamp, kind, reader) -> found.add(describe(stamp, kind, reader)));
            next = page.next();
        }
        assertThat(found)
                .as("%s", search)
                .isEqualTo(written.stream()
                        .filter(record -> matches(search, record))
                        .toList());
        for (int asset = 0; asset < 2 && search.topic() == Search.Topic.STATEMENT; asset++) {
            int wanted = asset;
            assertThat(opening.getOrDefault(asset, 0L))
                    .isEqualTo(written.stream()
                            .filter(record -> record.time < search.fromStamp())
                            .flatMap(record -> record.postings.stream())
                            .filter(posting -> posting.account == search.owner() && posting.asset == wanted)
                            .mapToLong(Posting::units)
                            .sum());
        }
    }

    private Page run(PageSearch search) {
        while (search.advance(isDue)) {
            // To the page's end.
        }
        return search.page();
    }

    private static boolean matches(Search search, Written record) {
        long selectedBy = search.topic() == Search.Topic.GAP ? record.stamp : record.time;
        return selectedBy >= search.fromStamp()
                && selectedBy < search.toStamp()
                && switch (search.topic()) {
                    case SLICES, CHECKPOINT, EVENTS, CLOSED, PLACE -> false;
                    case ACCOUNT, STATEMENT ->
                        record.postings.stream().anyMatch(posting -> posting.account == search.owner());
                    case ORDER -> record.orders.contains(List.of(search.owner(), search.id()));
                    case TRADE -> record.tradeSeq == search.id();
                    case FEED, GAP ->
                        (record.kind == LedgerRecord.OPERATION && !record.postings.isEmpty())
                                || record.orders.stream()
                                        .anyMatch(order -> search.accounts().contains(order.getFirst()));
                    case LATEST -> throw new IllegalArgumentException("it runs backwards");
                    case OPERATIONS -> record.kind == LedgerRecord.OPERATION && !record.postings.isEmpty();
                    case RETIRED_BATCH -> record.tradeSeq == -search.id();
                };
    }

    private static Written describe(long stamp, LedgerRecord kind, LedgerReader reader) {
        List<Posting> postings = new ArrayList<>();
        reader.postings((account, asset, units) -> postings.add(new Posting(account, asset, units)));
        LedgerTrade trade = reader.trade;
        return kind == LedgerRecord.TRADE
                ? new Written(
                        Stamp.at(trade.timeMicros(stamp)),
                        stamp,
                        kind,
                        postings,
                        List.of(
                                List.of(trade.makerAccount, trade.makerOrder),
                                List.of(trade.takerAccount, trade.takerOrder)),
                        trade.tradeSeq)
                : new Written(
                        stamp,
                        stamp,
                        kind,
                        postings,
                        kind == LedgerRecord.TRANSFER ? List.of(List.of(reader.transfer.account, -1L)) : List.of(),
                        kind == LedgerRecord.OPERATION && reader.operated().operation() instanceof RetireBatch move
                                ? -move.id().low()
                                : 0);
    }

    /** All of it is in the archive. It is large enough for the busy account's records to take several pages. */
    private void writeLedger(int seed) {
        Random random = new Random(seed);
        Folder folder = new Folder(disk, "ledger" + seed, 7);
        Log log = Log.open(
                new Segments(folder),
                Cursor.START,
                new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0),
                new AtOnce(),
                new AtOnce());
        written.clear();
        LedgerTrade trade = new LedgerTrade();
        for (long micros = 1; micros <= ENTRIES; micros++) {
            long stamp = Stamp.at(micros);
            // As the late pieces of long uncrosses.
            trade.inUncross = micros % 7 == 0;
            trade.uncrossMicros = trade.inUncross ? Math.max(1, micros - random.nextInt(400)) : 0;
            Encoder entry = new Encoder();
            LedgerWriter writer = new LedgerWriter().wrap(entry, 0);
            for (int left = random.nextInt(1, 16); left > 0; left--) {
                int dice = random.nextInt(200);
                if (dice > 197) {
                    RetireBatch.Digest id = new RetireBatch.Digest(-7, random.nextInt(1, 50));
                    writer.operation(new Operated("", 0, new RetireBatch(false, id, id, 0, 1, 1, List.of())));
                } else if (dice > 10) {
                    writer.trade(next(trade, random));
                } else if (dice > 0) {
                    writer.transfer(new Transfer().set(random.nextInt(ACCOUNTS), dice % 2, random.nextInt(-9, 99) | 1));
                } else {
                    writer.operation(new Operated("key", stamp, ReverseTrade.of(stamp, next(trade, random))));
                }
            }
            new LedgerReader()
                    .wrap(new Decoder().wrap(entry))
                    .visit(stamp, (at, kind, reader) -> written.add(describe(at, kind, reader)));
            log.append(stamp, new Decoder().wrap(entry));
            log.flush();
        }
        Segments archive = new Segments(folder);
        files.open(new Segments(new Folder(disk, "trimmed", 7)), () -> archive, log.stored());
    }

    private static LedgerTrade next(LedgerTrade trade, Random random) {
        trade.quote = 1;
        trade.price = 1;
        trade.tradeSeq++;
        trade.pairSeq++;
        trade.makerAccount = random.nextBoolean() ? BUSY : random.nextInt(2, ACCOUNTS / 2);
        trade.takerAccount = random.nextInt(ACCOUNTS / 2, ACCOUNTS);
        trade.makerOrder = random.nextInt(5);
        trade.takerOrder = random.nextInt(5);
        trade.takerSide = random.nextBoolean() ? Side.BUY : Side.SELL;
        trade.baseUnits = random.nextInt(5, 1000);
        trade.quoteUnits = random.nextInt(5, 1000);
        trade.takerFee = random.nextInt(3);
        return trade;
    }

    static final class AtOnce implements Worker {
        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> done) {
            done.accept(task.get());
        }

        @Override
        public void drain() {}
    }
}
