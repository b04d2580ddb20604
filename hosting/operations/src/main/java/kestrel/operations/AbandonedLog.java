package kestrel.operations;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a funds log had committed when its site stopped, from its members' disks and its archive. After a forced
 * promotion, that shows which entries the standby never got.
 */
final class AbandonedLog {
    private static final int BLOCK_BYTES = 1 << 20;

    /** One member's log, up to a place. */
    private record Reach(Segments log, Cursor end, long stamp) {}

    private final Segments archived;
    private final Reach committed;

    /**
     * @param members their data folders
     * @param cutMicros the time of the last entry that the standby took over
     */
    AbandonedLog(List<Folder> members, Folder archive, String service, long cutMicros) {
        archived = new Segments(archive.in(service));
        List<Segments> logs = members.stream()
                .map(data -> new Segments(data.in(Store.logPath(service))))
                .filter(log -> !isBehind(common(log, log), cutMicros))
                .toList();
        if (logs.isEmpty()) {
            throw new CommandException(
                    "the old folder has no funds member's log that reaches as far as the standby's and the archive;"
                            + " copy their data folders into it, as they were when the site stopped");
        }
        // An entry that one disk has may also be on a disk that is missing.
        boolean hasAll = logs.size() == members.size();
        if (!hasAll) {
            Progress.say("the old folder has " + logs.size() + " of the " + members.size()
                    + " funds members' logs up to date, so the last rows may never have been acknowledged"
                    + (logs.size() == 1 ? ", and later ones may be missing" : ""));
        }
        List<Reach> reaches = new ArrayList<>();
        for (int i = 0; i < logs.size(); i++) {
            reaches.add(common(logs.get(i), logs.get(hasAll ? (i + 1) % logs.size() : i)));
        }
        committed = Collections.max(reaches, Comparator.comparingLong(Reach::stamp));
    }

    /** A place from which every entry after a stamp follows. */
    Cursor before(long stamp) {
        for (Segments log : List.of(committed.log, archived)) {
            for (long start : log.starts().descendingSet()) {
                Cursor from = log.startCursor(start);
                Reader first = from == null ? null : new Reader(List.of(log), from);
                if (from != null && first != null && first.next() && first.entry.stamp() <= stamp) {
                    return from;
                }
            }
        }
        return Cursor.START;
    }

    /** Gives each committed entry after a place, and then null. An entry is valid until the next is asked for. */
    Supplier<@Nullable Entry> read(Cursor from) {
        // The archive is whole, but may end sooner, so it serves only what the member has trimmed or cannot read.
        Reader reader = new Reader(List.of(committed.log, archived), from);
        return () -> {
            if (reader.at.position() >= committed.end.position()) {
                return null;
            }
            if (!reader.next()) {
                throw new CommandException("neither the old site's funds log nor its archive can be read at position "
                        + reader.at.position() + "; copy its archive into the old folder");
            }
            return reader.entry;
        };
    }

    /** Such a log may be an older copy, or the one that init wrote, and then shows nothing of what its member had. */
    private boolean isBehind(Reach own, long cutMicros) {
        return Stamp.micros(own.stamp) < cutMicros || new Reader(List.of(archived), own.end).next();
    }

    private static Reach common(Segments one, Segments other) {
        // From the newest segment that the two share, so that damage further back does not hide the end.
        for (long start : one.starts().descendingSet()) {
            Cursor from = one.startCursor(start);
            if (from == null) {
                continue;
            }
            Reader first = new Reader(List.of(one), from);
            Reader second = new Reader(List.of(other), from);
            Reach reach = null;
            while (first.next() && second.next() && first.at.equals(second.at)) {
                reach = new Reach(one, first.at, first.entry.stamp());
            }
            if (reach != null) {
                return reach;
            }
        }
        return new Reach(one, Cursor.START, 0);
    }

    private static final class Reader {
        final Entry entry = new Entry();
        private final List<Segments> sources;
        private final Block block = new Block(BLOCK_BYTES);
        Cursor at;

        Reader(List<Segments> sources, Cursor from) {
            this.sources = sources;
            at = from;
        }

        boolean next() {
            if (!block.holds(at.position())
                    && sources.stream().noneMatch(source -> source.readAfter(at, Long.MAX_VALUE, BLOCK_BYTES, block))) {
                return false;
            }
            entry.read(block, at.position());
            at = new Cursor(entry.end(), entry.chain());
            return true;
        }
    }
}
