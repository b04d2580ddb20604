package kestrel.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.log.Folder;

/**
 * Keeps a tree of {@link MarketFile}s over the stretches of the {@link LedgerIndex}, on that index's worker. The tree follows from those
 * stretches alone, so a process that starts only checks that the roots fit. It begins after the ledger's last gap.
 */
final class MarketIndex {
    /**
     * What another worker may search.
     *
     * @param from where the ledger's unbroken end begins
     * @param end of the roots' files
     */
    record View(long from, List<Span> roots, long end) {}

    private final Folder folder;
    private final Drafts drafts;
    private final LedgerIndex stretches;
    private final Queue<Span> damaged = new ConcurrentLinkedQueue<>();

    /** Files that have been written or checked, and are not yet under another such. */
    private final Set<Span.Name> sound = new HashSet<>();

    // The ledger can lose entries after their stretch was indexed, so this index meets gaps of its own.
    private volatile long stuckAt = LedgerIndex.NOWHERE;

    private volatile long resumedAt;
    private volatile long gapAt = LedgerIndex.NOWHERE;
    private volatile View view = new View(0, List.of(), 0);

    MarketIndex(Drafts drafts, LedgerIndex stretches) {
        this.drafts = drafts;
        folder = drafts.folder();
        this.stretches = stretches;
    }

    View view() {
        return view;
    }

    /** Whether each read is mostly a wait. */
    boolean isRemote() {
        return folder.disk().readsAtOnce() > 1;
    }

    MarketFile open(Span span) {
        return new MarketFile(folder, span);
    }

    void onDamaged(Span span) {
        if (damaged.stream().noneMatch(known -> known.name().equals(span.name()))) {
            damaged.add(span);
        }
    }

    boolean hasWork() {
        return !damaged.isEmpty() || view.end != stretches.end() || view.from != unbrokenFrom();
    }

    /** See {@link LedgerIndex#stuckAt}. */
    long stuckAt() {
        return stuckAt;
    }

    /** Where the last gap begins that it has passed over itself, if any. */
    List<Long> gaps() {
        return gapAt == LedgerIndex.NOWHERE ? List.of() : List.of(gapAt);
    }

    /** See {@link LedgerIndex#retryGaps}. */
    void retryGaps() {
        gapAt = LedgerIndex.NOWHERE;
        resumedAt = 0;
    }

    /**
     * Writes at most one file.
     *
     * @param isLost whether no replica has the entries at {@link #stuckAt}
     */
    void work(LogFiles ledger, boolean isLost) {
        try {
            extend(ledger);
            stuckAt = LedgerIndex.NOWHERE;
        } catch (LogFiles.Unreadable gap) {
            Stretch broken = stretches.leafAt(gap.position);
            if (!isLost || gap.position != stuckAt || broken == null) {
                stuckAt = gap.position;
                throw gap;
            }
            gapAt = gap.position;
            resumedAt = broken.to().position();
            stuckAt = LedgerIndex.NOWHERE;
        }
    }

    private long unbrokenFrom() {
        return Math.max(resumedAt, stretches.unbrokenFrom());
    }

    private void extend(LogFiles ledger) {
        Span broken = damaged.peek();
        if (broken != null) {
            if (broken.name().from() < unbrokenFrom() || rewrite(broken, ledger)) {
                damaged.remove();
            }
            return;
        }
        long from = unbrokenFrom();
        List<Span> roots = Span.rootsOf(stretches, from);
        if (roots.stream().allMatch(root -> isSound(root, ledger))) {
            view = new View(from, roots, stretches.end());
        }
    }

    /** If not, it has written that file, or one that it is made from. */
    private boolean isSound(Span span, LogFiles ledger) {
        if (sound.contains(span.name())) {
            return true;
        }
        try {
            open(span).close();
            markSound(span);
            return true;
        } catch (MarketFile.Damaged _) {
            if (span.children().stream().allMatch(child -> isSound(child, ledger)) && rewrite(span, ledger)) {
                markSound(span);
            }
            return false;
        }
    }

    private void markSound(Span span) {
        Span.Name name = span.name();
        sound.removeIf(
                part -> part.from() >= name.from() && part.from() < name.to().position());
        sound.add(name);
    }

    /** Returns false if it had to write one of the files that it is made from instead. */
    private boolean rewrite(Span span, LogFiles ledger) {
        drafts.requireRoom(0);
        if (span.isLeaf()) {
            ScannedTrades trades = new ScannedTrades(span.name().from())
                    .extendTo(span.name().to().position(), ledger);
            new MarketFileWriter(span, List.of(trades)).write(drafts);
            return true;
        }
        List<MarketFile> children = new ArrayList<>();
        try {
            span.children().forEach(child -> children.add(open(child)));
            new MarketFileWriter(span, children).write(drafts);
            return true;
        } catch (MarketFile.Damaged child) {
            var _ = rewrite(child.span, ledger);
            return false;
        } finally {
            children.forEach(MarketFile::close);
        }
    }
}
