package kestrel.log;

import java.util.List;
import java.util.regex.Pattern;
import kestrel.platform.Disk;

/**
 * Where one kind of a cluster's files are kept.
 *
 * @param historyTag goes into each new file; see {@link HistoryTags}
 */
public record Folder(Disk disk, String path, long clusterId, int historyTag) {
    private static final Pattern NUMBER = Pattern.compile("00[0-9]+");
    private static final Pattern OWN_NAME =
            Pattern.compile("00[0-9]{18}\\.(segment|spare|snapshot)|[a-z]+\\.(partial|ready)");

    public Folder(Disk disk, String path, long clusterId) {
        this(disk, path, clusterId, HistoryTags.NONE);
    }

    /** A folder inside this one. */
    public Folder in(String name) {
        return new Folder(disk, file(name), clusterId, historyTag);
    }

    public String file(String name) {
        return path.isEmpty() ? name : path + "/" + name;
    }

    public void sync() {
        disk.syncFolder(path);
    }

    /** The file whose name is a number, padded so that names sort as numbers do. */
    public String numbered(long number, String suffix) {
        String digits = Long.toString(number);
        return file("0".repeat(20 - digits.length()) + digits + suffix);
    }

    /** The numbers of the files with this suffix, in order. */
    public List<Long> numbers(String suffix) {
        return numbers(disk.list(path), suffix);
    }

    /** The same by {@link Disk#listAfresh}. */
    public List<Long> numbersAfresh(String suffix) {
        return numbers(disk.listAfresh(path), suffix);
    }

    private static List<Long> numbers(List<String> names, String suffix) {
        return names.stream()
                .filter(name -> name.length() == 20 + suffix.length() && name.endsWith(suffix))
                .map(name -> name.substring(0, 20))
                .filter(NUMBER.asMatchPredicate())
                .map(Long::valueOf)
                .toList();
    }

    /** Deletes a log's or its snapshots' files. Anything else here is somebody else's, and may not even be readable. */
    public void deleteAll() {
        if (disk.exists(path)) {
            disk.list(path).stream().filter(OWN_NAME.asMatchPredicate()).forEach(name -> disk.delete(file(name)));
            sync();
        }
    }
}
