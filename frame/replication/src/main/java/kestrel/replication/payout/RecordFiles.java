package kestrel.replication.payout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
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
    /** Of a move's second copy. A move is its place's last record, so no later one would show that it had been lost. */
    private static final String SPARE_SUFFIX = ".moved";

    private static final Pattern FOLDER = Pattern.compile("\\d{1,15}");
    private static final Pattern RECORD = Pattern.compile("\\d{1,18}(\\" + SUFFIX + "|\\" + SPARE_SUFFIX + ")");

    final String place;
    private final Disk disk;
    private final String root;
    private final String draftName;
    private final Map<Long, NavigableMap<Long, String>> listings = new HashMap<>();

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

    /** A bucket stores each object whole and checks it, and each read there is a request. */
    boolean isBucket() {
        return !disk.canChangeFiles();
    }

    boolean has(long number) {
        return numbersIn(number / RECORDS_PER_FOLDER).containsKey(number);
    }

    @Nullable
    PayoutRecord find(long number) {
        String name = numbersIn(number / RECORDS_PER_FOLDER).get(number);
        if (name == null) {
            return null;
        }
        try (DiskFile file = disk.open(folderOf(number) + "/" + name)) {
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

    /** For a move that this place has. */
    void keepSpare(PayoutRecord move) {
        String spare = folderOf(move.number()) + "/" + move.number() + SPARE_SUFFIX;
        var _ = store(move, () -> disk.renameIfAbsent(draftOf(move), spare));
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
        return folders.mapToObj(folder -> numbersIn(folder).higherKey(number))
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
            numbersIn(record.number() / RECORDS_PER_FOLDER).put(record.number(), record.number() + SUFFIX);
        }
        return isStored;
    }

    /** With the name of a file for each. A record's own sorts after its spare, and so is the one that is kept. */
    private NavigableMap<Long, String> numbersIn(long folder) {
        return listings.computeIfAbsent(folder, _ -> {
            NavigableMap<Long, String> names = new TreeMap<>();
            disk.listAfresh(root + "/" + folder).stream()
                    .filter(RECORD.asMatchPredicate())
                    .forEach(name -> names.put(Long.valueOf(name.substring(0, name.indexOf('.'))), name));
            return names;
        });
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
