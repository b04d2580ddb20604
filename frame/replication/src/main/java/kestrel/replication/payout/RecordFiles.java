package kestrel.replication.payout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.MalformedException;
import kestrel.protocol.payout.PayoutRecord;
import org.jspecify.annotations.Nullable;

/**
 * The records of a payout log in one place, as one errand sees them: a file for each, a thousand to a folder. It goes by fresh
 * listings, since a mount may remember that a name was absent, and only a listing shows what lies beyond a missing record.
 */
final class RecordFiles {
    static final int MAX_RECORD_BYTES = 256 * 1024;
    private static final int RECORDS_PER_FOLDER = 1000;
    private static final String SUFFIX = ".record";
    private static final Pattern FOLDER = Pattern.compile("\\d{1,15}");
    private static final Pattern RECORD = Pattern.compile("\\d{1,18}\\" + SUFFIX);

    final String place;
    private final Disk disk;
    private final String root;
    private final String draftName;
    private final Map<Long, NavigableSet<Long>> listings = new HashMap<>();

    RecordFiles(Disk disk, String place, String root, long draftId) {
        this.disk = disk;
        this.place = place;
        this.root = root;
        draftName = HexFormat.of().toHexDigits(draftId) + ".partial";
    }

    static long firstInFolderOf(long number) {
        return Math.max(1, number - number % RECORDS_PER_FOLDER);
    }

    static UncheckedIOException trouble(String why) {
        return new UncheckedIOException(why, new IOException(why));
    }

    boolean has(long number) {
        return numbersIn(number / RECORDS_PER_FOLDER).contains(number);
    }

    @Nullable
    PayoutRecord find(long number) {
        if (!has(number)) {
            return null;
        }
        try (DiskFile file = disk.open(pathOf(number))) {
            byte[] bytes = new byte[(int) Math.min(file.size(), MAX_RECORD_BYTES)];
            return PayoutRecord.read(Arrays.copyOf(bytes, file.read(0, bytes, 0, bytes.length)));
        } catch (MalformedException e) {
            throw new MalformedException(pathOf(number) + " in " + place + ": " + e.getMessage());
        }
    }

    /** For a record that may have been written since its folder was listed. */
    @Nullable
    PayoutRecord findAgain(long number) {
        listings.remove(number / RECORDS_PER_FOLDER);
        return find(number);
    }

    PayoutRecord requireAgain(long number) {
        PayoutRecord found = findAgain(number);
        if (found == null) {
            throw trouble(lacks(number, number));
        }
        return found;
    }

    /** The lowest number beyond this one, in its own folder or the next. */
    OptionalLong nextNear(long number) {
        return next(number, LongStream.of(number / RECORDS_PER_FOLDER, number / RECORDS_PER_FOLDER + 1));
    }

    /** Likewise, in any folder. The listing of folders grows with the log, so this is for rare errands. */
    OptionalLong nextAnywhere(long number) {
        return next(
                number,
                disk.listFoldersAfresh(root).stream()
                        .filter(FOLDER.asMatchPredicate())
                        .mapToLong(Long::parseLong)
                        .filter(folder -> folder >= number / RECORDS_PER_FOLDER)
                        .sorted());
    }

    /** Returns false if the record's number is taken. */
    boolean create(PayoutRecord record) {
        return store(record, () -> disk.renameIfAbsent(draftOf(record), pathOf(record.number())));
    }

    void replace(PayoutRecord record) {
        var _ = store(record, () -> {
            disk.rename(draftOf(record), pathOf(record.number()));
            return true;
        });
    }

    void syncName(long number) {
        disk.syncFolder(folderOf(number));
    }

    String lacks(long first, long last) {
        return place + " lacks " + pathOf(first) + (last == first ? "" : " to " + pathOf(last));
    }

    private OptionalLong next(long number, LongStream folders) {
        return folders.mapToObj(folder -> numbersIn(folder).higher(number))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .findFirst();
    }

    private boolean store(PayoutRecord record, BooleanSupplier naming) {
        boolean isStored = false;
        try {
            try (DiskFile file = disk.create(draftOf(record))) {
                file.write(0, record.bytes(), 0, record.bytes().length);
                file.sync();
            }
            isStored = naming.getAsBoolean();
        } finally {
            // Each retry has a draft of its own, so storage that refuses writes would collect them without end.
            if (!isStored) {
                disk.delete(draftOf(record));
            }
        }
        syncName(record.number());
        if (isStored && listings.containsKey(record.number() / RECORDS_PER_FOLDER)) {
            numbersIn(record.number() / RECORDS_PER_FOLDER).add(record.number());
        }
        return isStored;
    }

    private NavigableSet<Long> numbersIn(long folder) {
        return listings.computeIfAbsent(
                folder,
                _ -> new TreeSet<>(disk.listAfresh(root + "/" + folder).stream()
                        .filter(RECORD.asMatchPredicate())
                        .map(name -> Long.valueOf(name.substring(0, name.length() - SUFFIX.length())))
                        .toList()));
    }

    private String draftOf(PayoutRecord record) {
        return folderOf(record.number()) + "/" + draftName;
    }

    private String folderOf(long number) {
        return root + "/" + number / RECORDS_PER_FOLDER;
    }

    private String pathOf(long number) {
        return folderOf(number) + "/" + number + SUFFIX;
    }
}
