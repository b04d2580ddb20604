package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import kestrel.log.Folder;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** Writes a {@link MergedFile} from rows that come in order. Its memory does not grow with their number. */
final class MergedFileWriter {
    /** A key and an offset take at most 32 bytes, so these and the head fit what a reader takes from the file's end. */
    private static final int MAX_LISTED_BLOCKS = 1800;

    private static final int MAX_ROW_BYTES = 2 + 4 * Encoder.MAX_VARINT_BYTES;

    private record Listed(Row first, long offset) {}

    /** A file that is being merged. */
    static final class Source implements Comparable<Source> {
        final MergedFile file;
        private final int part;
        private long rank;

        /** @param part the bit that its rows get, or zero if they keep their own */
        Source(MergedFile file, int part) {
            this.file = file;
            this.part = part;
        }

        private boolean next() {
            if (!file.next()) {
                return false;
            }
            file.row.parts = part == 0 ? file.row.parts : part;
            rank = file.row.rank();
            return true;
        }

        @Override
        public int compareTo(Source other) {
            return rank != other.rank ? Long.compare(rank, other.rank) : file.row.compareKeys(other.file.row);
        }
    }

    private final Drafts.Draft draft;
    private final Encoder head;
    private final int tailSalt;
    private final int salt;
    private final Encoder block = new Encoder(MergedFile.BLOCK_BYTES);
    private final Row last = new Row();
    private final List<Listed> directory = new ArrayList<>();
    private long blocks;
    private long blocksPerListed = 1;

    /** @param path the file's in the end */
    MergedFileWriter(Drafts.Draft draft, Folder folder, String path, Encoder head) {
        this.draft = draft;
        this.head = head;
        tailSalt = MergedFile.saltOf(folder, path, new Decoder());
        salt = MergedFile.saltOf(folder, path, new Decoder().wrap(head));
    }

    /** Adds all the rows of other files, as one for each key. */
    void addAll(List<Source> sources) {
        PriorityQueue<Source> unread = new PriorityQueue<>();
        sources.stream().filter(Source::next).forEach(unread::add);
        for (Row merged = new Row(); !unread.isEmpty(); add(merged)) {
            Row least = unread.element().file.row;
            merged.key(least.kind, least.first, least.second);
            while (!unread.isEmpty() && unread.element().file.row.compareKeys(merged) == 0) {
                Source source = unread.remove();
                merged.add(source.file.row);
                if (source.next()) {
                    unread.add(source);
                }
            }
        }
    }

    void add(Row row) {
        if (row.kind == Row.Kind.SUM && row.low == 0) {
            return;
        }
        if (block.size() + MAX_ROW_BYTES + Integer.BYTES > MergedFile.BLOCK_BYTES) {
            endBlock();
        }
        if (block.isEmpty()) {
            beginBlock(row);
        }
        row.write(last, block);
        last.key(row.kind, row.first, row.second);
    }

    void end() {
        endBlock();
        Encoder tail = new Encoder(MergedFile.MAX_TAIL_BYTES).blob(head);
        Row before = last.clear();
        for (Listed listed : directory) {
            listed.first.write(before, tail);
            tail.varint(listed.offset);
            before = listed.first;
        }
        tail.i64(draft.size());
        draft.append(tail.i32(Bytes.crc32c(tail.array(), 0, tail.size()) ^ tailSalt));
    }

    private void beginBlock(Row first) {
        if (blocks % blocksPerListed == 0 && directory.size() == MAX_LISTED_BLOCKS) {
            for (int i = 0; i < MAX_LISTED_BLOCKS / 2; i++) {
                directory.set(i, directory.get(2 * i));
            }
            directory.subList(MAX_LISTED_BLOCKS / 2, MAX_LISTED_BLOCKS).clear();
            blocksPerListed *= 2;
        }
        if (blocks++ % blocksPerListed == 0) {
            directory.add(new Listed(new Row().key(first.kind, first.first, first.second), draft.size()));
        }
        block.i32(0);
        last.clear();
    }

    private void endBlock() {
        if (!block.isEmpty()) {
            Bytes.putInt(block.array(), 0, block.size() - Integer.BYTES);
            draft.append(block.i32(Bytes.crc32c(block.array(), 0, block.size()) ^ salt ^ Long.hashCode(draft.size())));
            block.clear();
        }
    }
}
