package kestrel.replication.payout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.MalformedException;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Content;
import kestrel.protocol.payout.PayoutRecord.Moved;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import org.jspecify.annotations.Nullable;

/**
 * A venue's payout log in its witness: one file for each record, a thousand to a folder, under {@code payouts-<cluster id>/}.
 *
 * <p>Only one writer gets each number, and a writer has read every record before the one that it writes. That is all that safety
 * needs of the storage: a read that wrongly finds nothing only leads to a write that fails. Every call blocks.
 */
public final class PayoutFiles {
    private static final String SUFFIX = ".record";
    private static final int RECORDS_PER_FOLDER = 1000;

    // An errand's records go into one batch of the funds log, and each takes a bucket a few round trips.
    private static final int MAX_RECORDS = 16;
    private static final int MAX_BYTES = 256 * 1024;

    private final Function<String, Disk> places;
    private final String root;

    /** {@code places} opens a witness, and may throw {@code UncheckedIOException}. */
    public PayoutFiles(Function<String, Disk> places, long clusterId) {
        this.places = places;
        root = "payouts-" + HexFormat.of().toHexDigits(clusterId);
    }

    /** No other errand, of any venue, may ever have the same {@code draftId}. */
    public Report run(WitnessRequest errand, long draftId) {
        try {
            return attempt(errand, HexFormat.of().toHexDigits(draftId) + ".partial");
        } catch (UncheckedIOException | MalformedException e) {
            return Report.failed(String.valueOf(e.getMessage()));
        }
    }

    private Report attempt(WitnessRequest errand, String draft) {
        PayoutCursor cursor = errand.from();
        Content append = errand.append();
        Disk disk = places.apply(cursor.place());
        requireStart(disk, cursor, append);
        List<PayoutRecord> records = new ArrayList<>();
        for (int bytes = 0; records.size() < MAX_RECORDS && bytes < MAX_BYTES; ) {
            PayoutRecord next = append != null && records.isEmpty() ? null : find(disk, cursor.number() + 1);
            if (next == null && append == null) {
                return new Report(records, true, "");
            }
            if (next == null) {
                PayoutRecord ours = cursor.next(Objects.requireNonNull(append));
                if (append instanceof Moved(String to)) {
                    anchor(ours, to, draft);
                }
                if (create(disk, ours, draft)) {
                    records.add(ours);
                    return new Report(records, true, "");
                }
                next = require(disk, cursor.place(), ours.number());
            }
            if (!cursor.isFollowedBy(next)) {
                throw trouble("record " + next.number() + " in " + cursor.place() + " is of another payout log");
            }
            // Its writer may have stopped before it made the name durable.
            disk.syncFolder(folderOf(next.number()));
            records.add(next);
            bytes += next.bytes().length;
            append = errand.mayPass(next) ? append : null;
            cursor = cursor.after(next);
            disk = next.content() instanceof Moved(String to) ? places.apply(to) : disk;
        }
        return new Report(records, false, "");
    }

    /** Tells the witness from a bare mount point, an emptied bucket or an older copy, in each of which an append would succeed. */
    private void requireStart(Disk disk, PayoutCursor cursor, @Nullable Content append) {
        if (cursor.hash() != 0) {
            long number = Math.max(1, cursor.number());
            if (require(disk, cursor.place(), number).hash() != cursor.hash()) {
                throw trouble("record " + number + " in " + cursor.place() + " is not the one that funds has read");
            }
        } else if (append != null && findAfresh(disk, 1) == null && holdsRecords(disk)) {
            throw trouble(cursor.place() + " holds a part of a payout log of this venue; name an empty place");
        }
    }

    /** The copy shows readers that the new place is there. If the move then loses its number, nobody ever looks for the copy. */
    private void anchor(PayoutRecord move, String place, String draft) {
        Disk disk = places.apply(place);
        if (findAfresh(disk, move.number() + 1) != null
                || (!create(disk, move, draft)
                        && require(disk, place, move.number()).hash() != move.hash())) {
            throw trouble(place + " already holds a payout log of this venue; name an empty place");
        }
    }

    private boolean holdsRecords(Disk disk) {
        return disk.listAfresh(root).stream()
                .filter(folder -> folder.matches("\\d+"))
                .flatMap(folder -> disk.listAfresh(root + "/" + folder).stream())
                .anyMatch(name -> name.matches("\\d+\\" + SUFFIX));
    }

    private boolean create(Disk disk, PayoutRecord record, String draftName) {
        String folder = folderOf(record.number());
        String draft = folder + "/" + draftName;
        try (DiskFile file = disk.create(draft)) {
            file.write(0, record.bytes(), 0, record.bytes().length);
            file.sync();
        }
        boolean isCreated = disk.renameIfAbsent(draft, pathOf(record.number()));
        if (!isCreated) {
            disk.delete(draft);
        }
        disk.syncFolder(folder);
        return isCreated;
    }

    private PayoutRecord require(Disk disk, String place, long number) {
        PayoutRecord found = findAfresh(disk, number);
        if (found == null) {
            throw trouble(place + " lacks " + pathOf(number));
        }
        return found;
    }

    /** A mount may remember that a name was absent. */
    private @Nullable PayoutRecord findAfresh(Disk disk, long number) {
        PayoutRecord found = find(disk, number);
        return found != null
                ? found
                : disk.listAfresh(folderOf(number)).contains(nameOf(number)) ? read(disk, number) : null;
    }

    private @Nullable PayoutRecord find(Disk disk, long number) {
        return disk.exists(pathOf(number)) ? read(disk, number) : null;
    }

    private PayoutRecord read(Disk disk, long number) {
        try (DiskFile file = disk.open(pathOf(number))) {
            byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
            return PayoutRecord.read(Arrays.copyOf(bytes, file.read(0, bytes, 0, bytes.length)));
        }
    }

    private String folderOf(long number) {
        return root + "/" + number / RECORDS_PER_FOLDER;
    }

    private String pathOf(long number) {
        return folderOf(number) + "/" + nameOf(number);
    }

    private static String nameOf(long number) {
        return number + SUFFIX;
    }

    private static UncheckedIOException trouble(String why) {
        return new UncheckedIOException(why, new IOException(why));
    }
}
