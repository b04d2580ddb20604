package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Makes {@link MergedFile}s, from a log's keys or from smaller files. One worker uses it. */
final class Merger {
    private static final int LEAST_ROWS_IN_MEMORY = 256;
    private static final int LOG_BYTES_PER_ROW = 128;
    private static final int MAX_RUNS = 64;

    private final int rowsInMemory;
    private @Nullable RowSorter sorter;

    Merger(long segmentBytes) {
        rowsInMemory = Integer.highestOneBit(
                Math.clamp(segmentBytes / LOG_BYTES_PER_ROW, LEAST_ROWS_IN_MEMORY, RowSorter.MAX_CAPACITY));
    }

    /** @param parts the smaller files, by their numbers among the parts */
    static void mergeFiles(Drafts drafts, String path, Map<Integer, String> parts, Encoder head) {
        Map<String, Integer> bits =
                parts.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, part -> 1 << part.getKey()));
        store(
                drafts,
                path,
                head,
                out -> addFiles(drafts, bits.keySet().stream().sorted().toList(), bits, out));
    }

    /**
     * What does not fit its memory waits in sorted files, which are merged in the end.
     *
     * @param reader hands over the log's rows in any order, and returns the head
     */
    void mergeRows(Drafts drafts, String path, Function<Consumer<Row>, Encoder> reader) {
        drafts.requireRoom(0);
        sorter = sorter != null ? sorter : new RowSorter(rowsInMemory);
        RowSorter rows = sorter;
        rows.clear();
        List<String> runs = new ArrayList<>();
        try {
            Encoder head = reader.apply(row -> {
                rows.add(row);
                if (rows.isFull()) {
                    spill(drafts, rows, runs);
                }
            });
            if (runs.isEmpty()) {
                store(drafts, path, head, rows::drainTo);
            } else {
                spill(drafts, rows, runs);
                store(drafts, path, head, out -> addFiles(drafts, runs, Map.of(), out));
            }
        } finally {
            // A process that was killed may have left others.
            for (int run = 0; run <= MAX_RUNS && !runs.isEmpty(); run++) {
                drafts.folder().disk().delete(drafts.scratch(run));
            }
        }
    }

    private static void spill(Drafts drafts, RowSorter rows, List<String> runs) {
        addRun(drafts, runs, rows::drainTo);
        if (runs.size() == MAX_RUNS) {
            List<String> all = List.copyOf(runs);
            addRun(drafts, runs, out -> addFiles(drafts, all, Map.of(), out));
            runs.removeAll(all);
        }
    }

    private static void addRun(Drafts drafts, List<String> runs, Consumer<MergedFileWriter> content) {
        int free = 0;
        while (runs.contains(drafts.scratch(free))) {
            free++;
        }
        String path = drafts.scratch(free);
        drafts.write(path, draft -> fill(new MergedFileWriter(draft, drafts.folder(), path, new Encoder(0)), content));
        runs.add(path);
    }

    private static void store(Drafts drafts, String path, Encoder head, Consumer<MergedFileWriter> content) {
        drafts.store(path, draft -> {
            fill(new MergedFileWriter(draft, drafts.folder(), path, head), content);
            draft.sync();
        });
    }

    private static void fill(MergedFileWriter out, Consumer<MergedFileWriter> content) {
        content.accept(out);
        out.end();
    }

    private static void addFiles(Drafts drafts, List<String> paths, Map<String, Integer> bits, MergedFileWriter out) {
        List<MergedFileWriter.Source> sources = new ArrayList<>();
        try {
            for (String path : paths) {
                sources.add(new MergedFileWriter.Source(
                        MergedFile.open(drafts.folder(), path), bits.getOrDefault(path, 0)));
            }
            out.addAll(sources);
        } finally {
            sources.forEach(source -> source.file.close());
        }
    }
}
