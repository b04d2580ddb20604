package kestrel.history;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import kestrel.log.Folder;
import kestrel.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The index by which an account's or an order's records are found without reading the whole ledger. It is a row of trees of files, from
 * the ledger's start and from the end of each gap in it. Each file covers a {@link Stretch}, and only the trees' roots are in memory. One
 * worker extends it, the {@link LedgerMerger}'s joins the trees, and others search.
 */
final class LedgerIndex {
    static final long NOWHERE = -1;

    private static final int KEPT_HEADS = 256;
    private static final Comparator<Stretch> BY_PLACE =
            Comparator.comparingLong(Stretch::from).thenComparingInt(Stretch::level);

    private final Drafts drafts;
    private final Folder folder;
    private final int stretchBytes;
    private final NavigableMap<Long, Stretch> roots = new ConcurrentSkipListMap<>();
    private final NavigableSet<Stretch> damaged = new ConcurrentSkipListSet<>(BY_PLACE);
    private final NavigableSet<Long> gaps = new ConcurrentSkipListSet<>();
    private final AtomicLong changes = new AtomicLong();
    private final LinkedHashMap<Stretch, List<Stretch>> heads = new LinkedHashMap<>(16, 0.75f, true);

    /** Merged files that were found damaged, and have yet to be made again. */
    private final NavigableSet<Stretch> distrusted = new ConcurrentSkipListSet<>(BY_PLACE);

    private @Nullable StretchWriter writer;
    private volatile long stuckAt = NOWHERE;
    private volatile long resumedAt;

    /** Since {@link #resumedAt}. */
    private long leaves;

    /** A leaf is two of the ledger's segments long, as far as a row's offset reaches. */
    LedgerIndex(Drafts drafts, long segmentBytes) {
        this.drafts = drafts;
        folder = drafts.folder();
        stretchBytes = (int) Math.min(2 * segmentBytes, 1 << Stretch.OFFSET_BITS);
    }

    Disk disk() {
        return folder.disk();
    }

    /** Of the leaves. */
    StretchReader reader() {
        return new StretchReader(folder);
    }

    /** Reads the file of a stretch that is no leaf. If that is damaged it throws, and has the file made again. */
    <T> T lookUp(Stretch merged, BiFunction<MergedStretch, MergedFile, T> reader) {
        try (MergedFile file = MergedFile.open(folder, merged.path(folder))) {
            MergedStretch head = MergedStretch.read(file.head());
            if (!Stretch.over(head.parts()).equals(merged)) {
                throw new MergedFile.Damaged(merged.path(folder));
            }
            return reader.apply(head, file);
        } catch (MergedFile.Damaged e) {
            onDamaged(merged);
            throw e;
        }
    }

    /** None for a leaf. */
    List<Stretch> partsOf(Stretch stretch) {
        List<Stretch> parts;
        synchronized (heads) {
            parts = stretch.level() == 0 ? List.of() : heads.get(stretch);
        }
        if (parts == null) {
            parts = lookUp(stretch, (head, _) -> head.parts());
            synchronized (heads) {
                heads.put(stretch, parts);
                if (heads.size() > KEPT_HEADS) {
                    heads.pollFirstEntry();
                }
            }
        }
        return parts;
    }

    int stretchBytes() {
        return stretchBytes;
    }

    /** A root. Null if the position is not indexed yet. */
    @Nullable
    Stretch at(long position) {
        Stretch floor = before(position + 1);
        return floor != null && position < floor.to().position() ? floor : null;
    }

    long end() {
        Stretch last = before(Long.MAX_VALUE);
        return Math.max(resumedAt, last == null ? 0 : last.to().position());
    }

    /** The end of the last gap that was passed over, or zero. */
    long unbrokenFrom() {
        return resumedAt;
    }

    /** The roots that start at a position or later. */
    synchronized List<Stretch> from(long position) {
        return List.copyOf(roots.tailMap(position).values());
    }

    /** The last root that starts before a position. */
    @Nullable
    Stretch before(long position) {
        Map.Entry<Long, Stretch> last = roots.lowerEntry(position);
        return last == null ? null : last.getValue();
    }

    /** The leaf that has a position, if any. */
    @Nullable
    Stretch leafAt(long position) {
        Stretch found = at(position);
        while (found != null && found.level() > 0) {
            found = partsOf(found).stream()
                    .filter(part -> position < part.to().position())
                    .findFirst()
                    .orElseThrow();
        }
        return found;
    }

    /** Of the first root that starts after a position, or {@link Long#MAX_VALUE}. */
    long startAfter(long position) {
        return Objects.requireNonNullElse(roots.higherKey(position), Long.MAX_VALUE);
    }

    /** Rises whenever the roots change. */
    long changes() {
        return changes.get();
    }

    /** Where the ledger could not be read for the next file, or {@link #NOWHERE}. */
    long stuckAt() {
        return stuckAt;
    }

    /** Where those begin that have been passed over. */
    List<Long> gaps() {
        return List.copyOf(gaps);
    }

    /** Goes back to the first gap, since the entries may have turned up. Not while {@link #work} runs. */
    void retryGaps() {
        goBackTo(gaps.first());
    }

    void onDamaged(Stretch stretch) {
        damaged.add(stretch);
    }

    /** Whether the twin or an earlier run has made the merged file of these very entries. */
    boolean isStored(Stretch merged) {
        return !distrusted.contains(merged) && merged.equals(Stretch.read(folder, merged.level(), merged.from()));
    }

    /** It takes the place of its parts, if those are still roots. A search that meets one of them meanwhile is as well served. */
    synchronized void onMerged(Stretch merged, List<Stretch> parts) {
        distrusted.remove(merged);
        if (parts.stream().allMatch(part -> part.equals(roots.get(part.from())))) {
            roots.put(merged.from(), merged);
            parts.stream().skip(1).forEach(part -> roots.remove(part.from()));
        }
        changes.incrementAndGet();
    }

    boolean hasWork(long stored) {
        return stored - end() >= stretchBytes || (!damaged.isEmpty() && stored >= end());
    }

    /**
     * Repairs one file, or adds one: the largest of the twin or of an earlier run that fits the ledger, or else a new leaf.
     *
     * @param isLost whether no replica has the entries at {@link #stuckAt}
     */
    void work(LogFiles ledger, boolean isLost) {
        Stretch broken = damaged.pollFirst();
        if (broken != null) {
            repair(broken, ledger);
            return;
        }
        if (ledger.end() - end() < stretchBytes) {
            return;
        }
        try {
            extend(ledger);
            stuckAt = NOWHERE;
        } catch (LogFiles.Unreadable gap) {
            if (!isLost || gap.position != stuckAt) {
                stuckAt = gap.position;
                throw gap;
            }
            resumedAt = ledger.after(gap);
            leaves = 0;
            gaps.add(gap.position);
            stuckAt = NOWHERE;
        }
    }

    /** A merged file is made again as it was at first, once its parts are roots again. */
    private void repair(Stretch broken, LogFiles ledger) {
        if (broken.level() == 0) {
            Stretch leaf = write(ledger, broken.from(), (int) (broken.lastEntry() - broken.from()) + 1);
            roots.replace(broken.from(), broken, leaf);
            return;
        }
        dissolve(broken);
    }

    private synchronized void dissolve(Stretch broken) {
        distrusted.add(broken);
        Stretch root = at(broken.from());
        if (root != null && root.level() >= broken.level()) {
            goBackTo(gaps.isEmpty() ? root.from() : Math.min(root.from(), gaps.first()));
        }
    }

    /** To a position before any gap. */
    private synchronized void goBackTo(long position) {
        roots.tailMap(position).clear();
        gaps.clear();
        resumedAt = 0;
        leaves = roots.values().stream().mapToLong(Stretch::leaves).sum();
        stuckAt = NOWHERE;
        changes.incrementAndGet();
    }

    private void extend(LogFiles ledger) {
        long from = end();
        int level = 0;
        for (long count = Span.FAN_OUT;
                leaves % count == 0 && count * stretchBytes <= ledger.end() - from;
                count *= Span.FAN_OUT) {
            level++;
        }
        Stretch next = null;
        for (; level >= 0 && next == null; level--) {
            Stretch found = Stretch.read(folder, level, from);
            next = found != null && isTrusted(found) && fits(found, ledger) ? found : null;
        }
        next = next != null ? next : write(ledger, from, stretchBytes);
        roots.put(from, next);
        leaves += next.leaves();
        changes.incrementAndGet();
    }

    private boolean isTrusted(Stretch stretch) {
        return distrusted.stream()
                .noneMatch(broken -> broken.level() <= stretch.level()
                        && broken.from() >= stretch.from()
                        && broken.from() < stretch.to().position());
    }

    /** After a restore from a backup, the ledger may have gone another way. */
    private static boolean fits(Stretch stretch, LogFiles ledger) {
        try {
            return stretch.to().position() <= ledger.end()
                    && ledger.at(stretch.lastEntry(), Stretch.HEADER_BYTES).chain()
                            == stretch.to().chain();
        } catch (LogFiles.Unreadable _) {
            return false;
        }
    }

    private Stretch write(LogFiles ledger, long from, int bytes) {
        drafts.requireRoom(0);
        if (writer == null) {
            writer = new StretchWriter(drafts, stretchBytes);
        }
        return writer.write(ledger, from, bytes);
    }
}
