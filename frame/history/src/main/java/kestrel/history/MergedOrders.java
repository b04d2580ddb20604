package kestrel.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.history.OrderSkips.Closed;
import kestrel.history.OrderSkips.Part;
import kestrel.history.OrderSkips.Skip;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.Accounts;

/**
 * The upper levels of an {@link OrderIndex}: a {@link MergedFile} for each {@link Span#FAN_OUT} segments, one for as many of those, and so
 * on. Its rows are the accounts, with the range of their orders' ids, and its head has the positions that each part covers. A file is named
 * after its last segment, so that it expires with that, and a restore that cuts the log inherits none that reaches past the cut.
 */
final class MergedOrders {
    /** In a head, for a part that could not be read whole. */
    private static final Skip UNKNOWN = new Skip(-1, -1);

    private final Folder folder;
    private final long segmentBytes;
    private final Set<String> damaged = ConcurrentHashMap.newKeySet();

    MergedOrders(Folder folder, long segmentBytes) {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
    }

    /** Its parts in order, of which those that may have what is wanted are still closed. Safe from any thread. */
    List<Part> open(Closed whole, Accounts accounts, long[] orders) {
        List<Part> parts = new ArrayList<>(whole.parts());
        try (MergedFile file = MergedFile.open(folder, path(whole))) {
            List<Skip> covered = readHead(file, whole);
            int wanted = file.partsWith(
                    accounts,
                    row -> LongStream.of(orders).anyMatch(order -> order == OrderIndex.ANY_ORDER || row.covers(order)));
            IntStream.range(0, parts.size())
                    .filter(part ->
                            (wanted & 1 << part) == 0 && !covered.get(part).equals(UNKNOWN))
                    .forEach(part -> parts.set(part, covered.get(part)));
        } catch (MergedFile.Damaged _) {
            if (folder.disk().exists(path(whole))) {
                damaged.add(path(whole));
            }
        }
        return parts;
    }

    boolean hasDamage() {
        return !damaged.isEmpty();
    }

    /** Drops the files of what has expired, and returns those that are missing or damaged, each after those that it is made from. */
    List<Closed> unmerged(LogFiles log) {
        long first = log.fileFrom(0).orElse(log.end()) / segmentBytes;
        long sealed = log.end() / segmentBytes;
        List<Closed> missing = new ArrayList<>();
        for (long count = Span.FAN_OUT; count <= sealed; count *= Span.FAN_OUT) {
            String suffix = MergedFile.suffix(new Closed(0, count).level());
            NavigableSet<Long> stored = new TreeSet<>(folder.numbers(suffix));
            stored.headSet(first * segmentBytes).forEach(last -> folder.disk().delete(folder.numbered(last, suffix)));
            for (long end = sealed / count * count; end > first; end -= count) {
                Closed whole = new Closed(end - count, count);
                if (!stored.contains(lastOf(whole)) || damaged.contains(path(whole))) {
                    missing.add(whole);
                }
            }
        }
        damaged.retainAll(Set.copyOf(missing.stream().map(this::path).toList()));
        return missing;
    }

    /** Unless the twin has. If a smaller file is damaged, it only notes that. */
    void write(Closed whole, LogFiles log, Drafts drafts, Merger merger) {
        String path = path(whole);
        if (!damaged.contains(path) && folder.disk().exists(path)) {
            return;
        }
        if (whole.level() == 1) {
            merger.mergeRows(drafts, path, sink -> writeHead(read(whole, log, sink)));
        } else if (whole.parts().stream().map(this::path).anyMatch(damaged::contains)) {
            damaged.add(path);
            return;
        } else {
            try {
                mergeFiles(whole, drafts);
            } catch (MergedFile.Damaged part) {
                damaged.addAll(List.of(part.path, path));
                return;
            }
        }
        damaged.remove(path);
    }

    private void mergeFiles(Closed whole, Drafts drafts) {
        Map<Integer, String> paths = new HashMap<>();
        List<Skip> covered = new ArrayList<>();
        for (Closed part : whole.parts()) {
            Skip all = UNKNOWN;
            // It may have expired.
            if (folder.disk().exists(path(part))) {
                paths.put(covered.size(), path(part));
                try (MergedFile file = MergedFile.open(folder, path(part))) {
                    all = readHead(file, part).stream()
                            .reduce(MergedOrders::join)
                            .orElseThrow();
                }
            }
            covered.add(all);
        }
        Merger.mergeFiles(drafts, path(whole), paths, writeHead(covered));
    }

    private static Skip join(Skip earlier, Skip later) {
        return earlier.to() == later.from() ? new Skip(earlier.from(), later.to()) : UNKNOWN;
    }

    private List<Skip> read(Closed whole, LogFiles log, Consumer<Row> sink) {
        OrderEvents events = new OrderEvents();
        Row row = new Row();
        List<Skip> covered = new ArrayList<>();
        for (Closed part : whole.parts()) {
            int bit = 1 << covered.size();
            OrderEvents.Filter filer = (account, order) -> {
                row.key(Row.Kind.ACCOUNT, account, 0).parts = bit;
                sink.accept(order < 0 ? row : row.withId(order));
                return false;
            };
            // A long entry may reach through a whole segment's positions, and then no file starts in them.
            long from = covered.isEmpty() || covered.getLast().equals(UNKNOWN)
                    ? log.fileFrom(part.first() * segmentBytes).orElse(log.end())
                    : covered.getLast().to();
            long to = from;
            try {
                while (to < (part.first() + 1) * segmentBytes) {
                    Entry entry = log.at(to, LogFiles.BULK_BYTES);
                    events.of(entry.stamp(), entry.payload(), filer);
                    to = entry.end();
                }
                covered.add(from == to && log.isBeforeStart(from - 1) ? UNKNOWN : new Skip(from, to));
            } catch (LogFiles.Unreadable _) {
                covered.add(UNKNOWN);
            }
        }
        return covered;
    }

    private Encoder writeHead(List<Skip> covered) {
        return new Encoder()
                .varint(segmentBytes)
                .list(covered, (part, out) -> out.signed(part.from()).signed(part.to()));
    }

    private List<Skip> readHead(MergedFile file, Closed whole) {
        Decoder in = file.head();
        if (in.varint() != segmentBytes) {
            throw new MergedFile.Damaged(path(whole));
        }
        return in.list(part -> new Skip(part.signed(), part.signed()));
    }

    private long lastOf(Closed whole) {
        return (whole.first() + whole.count() - 1) * segmentBytes;
    }

    private String path(Closed whole) {
        return folder.numbered(lastOf(whole), MergedFile.suffix(whole.level()));
    }
}
