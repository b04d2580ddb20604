package kestrel.operations;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import kestrel.cluster.CommandException;
import kestrel.cluster.HistoryFolders;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Proof;
import kestrel.log.Remainder;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.History;
import kestrel.protocol.Stamp;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import org.jspecify.annotations.Nullable;

/**
 * One log in several archives, which are read side by side so that their order decides nothing. Where they part, it goes on
 * with the entry that begins a history, and fails unless there is exactly one. Calls throw {@code UncheckedIOException} while an
 * archive cannot be reached.
 */
final class ArchiveCopies {
    private static final int READ_BYTES = 1 << 20;
    /** In the year 2255. */
    private static final long LATEST_STAMP = Stamp.at(1L << 53);

    private static final class Copy {
        final String name;
        final Segments files;
        final int tag;
        final Block block = new Block(0);
        final Entry entry = new Entry();
        /** From here on it has another history than the one that is followed. */
        long partsAt = Long.MAX_VALUE;

        long retryAt;
        /** The next file, while it cannot be read. */
        @Nullable
        Long awaited;

        Copy(String name, Folder folder) {
            this.name = name;
            files = new Segments(folder);
            tag = HistoryFolders.tagOf(name, files);
        }

        boolean holds(Cursor at) {
            return at.position() < partsAt && block.holds(at.position());
        }
    }

    private final int partition;
    private final List<Copy> copies = new ArrayList<>();
    private final List<Copy> holders = new ArrayList<>();
    private final BatchReader batch = new BatchReader();

    /** @param archives by name */
    ArchiveCopies(Map<String, Disk> archives, int partition, long clusterId) {
        this.partition = partition;
        String service = ServiceNames.funds(partition);
        archives.forEach((name, disk) -> copies.add(new Copy(name, new Folder(disk, service, clusterId))));
    }

    /** Of the archives that have any of this log, by name. */
    Map<String, Integer> tags() {
        Map<String, Integer> tags = new LinkedHashMap<>();
        copies.stream().filter(copy -> !copy.files.starts().isEmpty()).forEach(copy -> tags.put(copy.name, copy.tag));
        return tags;
    }

    /**
     * What they hold beyond the entries that can be read up to a position, leaving out what a restore undid.
     *
     * @param stamp of the entry that ends there, or zero
     */
    Remainder remainderAfter(Cursor cursor, long stamp, Set<Integer> endedTags) {
        long end = cursor.position();
        Remainder most = Remainder.NOTHING;
        for (Copy copy : copies) {
            Remainder remainder = copy.partsAt > end && !endedTags.contains(copy.tag)
                    ? Remainder.after(copy.files, end, this::isPossibleStamp)
                    : Remainder.NOTHING;
            most = remainder.compareTo(most) > 0 ? remainder : most;
            // Without tags, a history that parted before the backup shows only in these ways.
            if (remainder != Remainder.NOTHING
                    && tags().size() > 1
                    && (copy.files.prove(cursor, Long.MAX_VALUE, READ_BYTES, new Block(0)) == Proof.FALSE
                            || beginsTooEarly(copy.files, end, stamp))) {
                throw new CommandException(
                        copy.name + " is the archive of another history than the backup's; leave it out, by"
                                + " naming the others with --archive");
            }
        }
        return most;
    }

    private boolean isPossibleStamp(long stamp) {
        return stamp > 0
                && stamp < LATEST_STAMP
                && (partition == ClusterSpec.ORDER || Stamp.partition(stamp) == partition);
    }

    /** Stamps rise along a log, so files that lie wholly after an entry of their own history have later ones. */
    private static boolean beginsTooEarly(Segments files, long end, long stamp) {
        Cursor first =
                files.starts().first() > end ? files.startCursor(files.starts().first()) : null;
        Block block = new Block(0);
        return first != null
                && files.readAfter(first, Long.MAX_VALUE, READ_BYTES, block)
                && new Entry().read(block, first.position()).stamp() < stamp;
    }

    /** Call it before going on from any other cursor than the last entry's end. */
    void rewind() {
        for (Copy copy : copies) {
            copy.block.clear();
            copy.retryAt = 0;
            copy.awaited = null;
        }
    }

    /** The entry after a cursor, which is valid until the next call, or null if no archive has one. */
    @Nullable
    Entry after(Cursor at) {
        boolean anyHolds = false;
        for (Copy copy : copies) {
            anyHolds |= copy.holds(at);
        }
        holders.clear();
        List<Copy> strangers = new ArrayList<>(0);
        for (Copy copy : copies) {
            boolean due = !anyHolds || at.position() >= copy.retryAt;
            if (due && at.position() < copy.partsAt && !copy.holds(at) && !load(copy, at)) {
                strangers.add(copy);
            }
            if (copy.holds(at)) {
                copy.entry.read(copy.block, at.position());
                holders.add(copy);
            }
        }
        if (holders.isEmpty()) {
            return null;
        }
        Copy followed = choose(at);
        for (Copy stranger : strangers) {
            if (stranger.tag == followed.tag) {
                throw doubt(followed, stranger, "before position " + at.position());
            }
            stranger.partsAt = at.position();
        }
        return followed.entry.read(followed.block, at.position());
    }

    /** Returns false if the copy has shown itself to be of another history, by a file that starts off the way. */
    private static boolean load(Copy copy, Cursor at) {
        Long awaited = copy.awaited;
        Cursor first = awaited != null && awaited <= at.position() ? copy.files.startCursor(awaited) : null;
        copy.awaited = null;
        copy.retryAt = 0;
        if (!copy.files.readAfter(at, Long.MAX_VALUE, READ_BYTES, copy.block)) {
            copy.block.clear();
            Long next = copy.files.starts().higher(at.position());
            copy.awaited = next;
            copy.retryAt = Math.min(at.position() + READ_BYTES, Objects.requireNonNullElse(next, Long.MAX_VALUE));
        }
        return first == null || first.equals(at);
    }

    private Copy choose(Cursor at) {
        Copy followed = holders.getFirst();
        for (Copy other : holders) {
            if (differ(followed, other) && begins(other, at)) {
                followed = other;
            }
        }
        for (Copy other : holders) {
            if (differ(followed, other)) {
                if (begins(other, at) || !begins(followed, at)) {
                    throw doubt(followed, other, "at position " + at.position());
                }
                other.partsAt = at.position();
            }
        }
        return followed;
    }

    private static boolean differ(Copy one, Copy other) {
        return one.entry.end() != other.entry.end() || one.entry.chain() != other.entry.chain();
    }

    private boolean begins(Copy copy, Cursor at) {
        batch.read(copy.entry.read(copy.block, at.position()).payload(), new FeedbackCursors(List.of()));
        return batch.begunHistory() != History.UNKNOWN;
    }

    private static CommandException doubt(Copy one, Copy other, String where) {
        return new CommandException(
                one.name + " and " + other.name + " are archives of different histories, which part " + where
                        + ", and nothing shows which is the venue's; name only that of the venue to bring back");
    }
}
