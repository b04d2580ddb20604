package kestrel.replication.payout;

import static kestrel.replication.payout.RecordFiles.trouble;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import kestrel.platform.Disk;
import kestrel.protocol.MalformedException;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Content;
import kestrel.protocol.payout.PayoutRecord.Moved;
import kestrel.protocol.payout.PayoutRecord.Paid;
import kestrel.protocol.payout.Upkeep;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import org.jspecify.annotations.Nullable;

/**
 * A venue's payout log in its witness, under {@code payouts-<cluster id>/}.
 *
 * <p>Only one writer gets each number, and a writer has read every record before the one that it writes. A number that is free is
 * the log's end only if no later record exists. Otherwise the storage has lost that record, and a writer that took its number
 * would fork the log. Every call blocks.
 */
public final class PayoutFiles {
    /** An errand's records go into one batch of the funds log, and each takes a bucket a few round trips. */
    private static final int MAX_RECORDS = 16;

    private final Function<String, Disk> places;
    private final String root;

    /** {@code places} opens a witness, and may throw {@code UncheckedIOException}. */
    public PayoutFiles(Function<String, Disk> places, long clusterId) {
        this.places = places;
        root = rootOf(clusterId);
    }

    /** The folder of a witness that has this venue's log. */
    public static String rootOf(long clusterId) {
        return "payouts-" + HexFormat.of().toHexDigits(clusterId);
    }

    /** No other errand, of any venue, may ever have the same {@code draftId}. */
    public Report run(WitnessRequest errand, long draftId) {
        try {
            RecordFiles files = open(errand.from().place(), draftId);
            requireStart(files, errand.from(), errand.append());
            Report report = readAndAppend(files, errand, draftId);
            Upkeep upkeep = errand.upkeep();
            return upkeep == null ? report : report.with(new Mender(files, errand.from()).run(upkeep));
        } catch (UncheckedIOException | MalformedException e) {
            return Report.failed(String.valueOf(e.getMessage()));
        }
    }

    private Report readAndAppend(RecordFiles files, WitnessRequest errand, long draftId) {
        PayoutCursor cursor = errand.from();
        Content append = errand.append();
        List<PayoutRecord> records = new ArrayList<>();
        for (int bytes = 0; records.size() < MAX_RECORDS && bytes < RecordFiles.MAX_RECORD_BYTES; ) {
            long number = cursor.number() + 1;
            PayoutRecord next = files.find(number);
            OptionalLong later = next != null ? OptionalLong.empty() : laterThan(number, files, errand);
            if (later.isPresent()) {
                // A listing can miss a file that is made while it runs, and show a later one.
                next = files.findAgain(number);
                if (next == null && records.isEmpty()) {
                    throw trouble(Mender.damage(files, number, later.getAsLong() - 1));
                }
                if (next == null) {
                    break;
                }
            }
            if (next == null) {
                if (append == null) {
                    return new Report(records, true);
                }
                PayoutRecord ours = cursor.next(append);
                if (append instanceof Moved(String to)) {
                    new Mender(files, cursor).requireWhole();
                    anchor(ours, open(to, draftId));
                }
                if (files.create(ours)) {
                    if (append instanceof Moved) {
                        keepSpare(files, ours);
                    }
                    records.add(ours);
                    return new Report(records, true);
                }
                next = files.requireAgain(number);
            }
            if (!cursor.isFollowedBy(next)) {
                throw trouble("record " + next.number() + " in " + cursor.place() + " is of another payout log");
            }
            // Its writer may have stopped before it made the name durable.
            files.syncName(number);
            records.add(next);
            if (next.content() instanceof Moved) {
                keepSpare(files, next);
                // The next errand starts in the new place, and so makes sure of that first.
                break;
            }
            bytes += next.bytes().length;
            append = errand.mayPass(next) ? append : null;
            cursor = cursor.after(next);
        }
        return new Report(records, false);
    }

    /** Each reader tries, since the writer may have stopped first. The move holds without it, as in an old place that is read-only. */
    private static void keepSpare(RecordFiles files, PayoutRecord move) {
        try {
            files.keepSpare(move);
        } catch (UncheckedIOException _) {
            // The next reader tries again.
        }
    }

    private static OptionalLong laterThan(long number, RecordFiles files, WitnessRequest errand) {
        boolean isRoutine = errand.hasSeenEnd() && (errand.append() == null || errand.append() instanceof Paid);
        return isRoutine ? files.nextNear(number) : files.nextAnywhere(number);
    }

    /** Tells the witness from a bare mount point, an emptied bucket or an older copy, in each of which an append would succeed. */
    private static void requireStart(RecordFiles files, PayoutCursor cursor, @Nullable Content append) {
        if (cursor.hash() == 0) {
            if (append != null && files.nextAnywhere(0).orElse(1) > 1) {
                throw trouble(cursor.place() + " holds a part of a payout log of this venue; name an empty place");
            }
            return;
        }
        try {
            requireLastRead(files, cursor);
        } catch (UncheckedIOException | MalformedException lost) {
            // The next record has the hash of the lost one, and so shows as much.
            PayoutRecord next = files.find(cursor.number() + 1);
            if (next == null || !cursor.isFollowedBy(next)) {
                throw lost;
            }
        }
    }

    private static void requireLastRead(RecordFiles files, PayoutCursor cursor) {
        long number = Math.max(1, cursor.number());
        PayoutRecord own = files.find(number);
        if (own == null) {
            throw trouble(files.lacks(number, number));
        }
        if (own.hash() != cursor.hash()) {
            throw trouble("record " + number + " in " + cursor.place() + " is not the one that funds has read");
        }
    }

    /** The copy shows readers that the new place is there. If the move then loses its number, nobody ever looks for the copy. */
    private static void anchor(PayoutRecord move, RecordFiles files) {
        if (files.nextAnywhere(move.number()).isPresent()
                || (!files.create(move) && files.requireAgain(move.number()).hash() != move.hash())) {
            throw trouble(files.place + " already holds a payout log of this venue; name an empty place");
        }
    }

    private RecordFiles open(String place, long draftId) {
        return new RecordFiles(places.apply(place), place, root, draftId);
    }
}
