package kestrel.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import kestrel.log.Folder;
import kestrel.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The index by which an account's or an order's records are found without reading the whole ledger. It is a row of
 * files, one for each {@link Stretch}, from the ledger's start and from the end of each gap in it. One worker extends
 * it while another searches.
 */
final class LedgerIndex {
    static final long NOWHERE = -1;

    private final Folder folder;
    private final String process;
    private final int stretchBytes;
    private final NavigableMap<Long, Stretch> stretches = new ConcurrentSkipListMap<>();
    private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();
    private final NavigableSet<Long> gaps = new ConcurrentSkipListSet<>();
    private @Nullable StretchWriter writer;
    private volatile long stuckAt = NOWHERE;
    private volatile long resumedAt;

    /** A stretch is two of the ledger's segments long, as far as a row's offset reaches. */
    LedgerIndex(Folder folder, String process, long segmentBytes) {
        this.folder = folder;
        this.process = process;
        stretchBytes = (int) Math.min(2 * segmentBytes, 1 << Stretch.OFFSET_BITS);
    }

    Disk disk() {
        return folder.disk();
    }

    StretchReader reader() {
        return new StretchReader(folder);
    }

    int stretchBytes() {
        return stretchBytes;
    }

    /** Null if the position is not indexed yet. */
    @Nullable
    Stretch at(long position) {
        Map.Entry<Long, Stretch> floor = stretches.floorEntry(position);
        return floor != null && position < floor.getValue().to().position() ? floor.getValue() : null;
    }

    long end() {
        Stretch last = before(Long.MAX_VALUE);
        return Math.max(resumedAt, last == null ? 0 : last.to().position());
    }

    /** The end of the last gap that was passed over, or zero. */
    long unbrokenFrom() {
        return resumedAt;
    }

    /** Those that start at a position or later. */
    List<Stretch> from(long position) {
        return List.copyOf(stretches.tailMap(position).values());
    }

    /** The last that starts before a position. */
    @Nullable
    Stretch before(long position) {
        Map.Entry<Long, Stretch> last = stretches.lowerEntry(position);
        return last == null ? null : last.getValue();
    }

    /** Of the first stretch that starts after a position, or {@link Long#MAX_VALUE}. */
    long startAfter(long position) {
        return Objects.requireNonNullElse(stretches.higherKey(position), Long.MAX_VALUE);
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
        stretches.tailMap(gaps.first()).clear();
        gaps.clear();
        resumedAt = 0;
        stuckAt = NOWHERE;
    }

    void onDamaged(Stretch stretch) {
        damaged.add(stretch.from());
    }

    boolean hasWork(long stored) {
        return stored - end() >= stretchBytes || (!damaged.isEmpty() && stored >= end());
    }

    /**
     * Repairs one file, or adds one: that of the twin or of an earlier run if it fits the ledger, or else a new one.
     *
     * @param isLost whether no replica has the entries at {@link #stuckAt}
     */
    void work(LogFiles ledger, boolean isLost) {
        Long broken = damaged.pollFirst();
        Stretch old = broken == null ? null : stretches.get(broken);
        if (old != null) {
            stretches.put(old.from(), write(ledger, old.from(), (int) (old.lastEntry() - old.from()) + 1));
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
            gaps.add(gap.position);
            stuckAt = NOWHERE;
        }
    }

    private void extend(LogFiles ledger) {
        long from = end();
        Stretch found = Stretch.read(folder, from);
        if (found != null && found.to().position() > ledger.end()) {
            found = null;
        }
        stretches.put(from, found != null && fits(found, ledger) ? found : write(ledger, from, stretchBytes));
    }

    /** After a restore from a backup, the ledger may have gone another way. */
    private static boolean fits(Stretch stretch, LogFiles ledger) {
        try {
            return ledger.at(stretch.lastEntry(), Stretch.HEADER_BYTES).chain()
                    == stretch.to().chain();
        } catch (LogFiles.Unreadable _) {
            return false;
        }
    }

    private Stretch write(LogFiles ledger, long from, int bytes) {
        if (writer == null) {
            writer = new StretchWriter(folder, process, stretchBytes);
        }
        return writer.write(ledger, from, bytes);
    }
}
