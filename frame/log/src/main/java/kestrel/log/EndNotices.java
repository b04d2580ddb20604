package kestrel.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.OptionalLong;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * Files that say that a history is over. Each is named after a later history, which a restore began and an operator opened.
 * Every call blocks, and throws {@code UncheckedIOException} while the disk cannot be reached.
 */
public final class EndNotices {
    public static final String FOLDER = "ended";
    private static final String SUFFIX = ".txt";

    private final Folder folder;

    /** @param disk an archive, or a data folder */
    public EndNotices(Disk disk) {
        folder = new Folder(disk, FOLDER, 0);
    }

    /** The latest history that is named here, if it is later than the given one. */
    public OptionalLong after(long history) {
        return latest(folder.numbers(SUFFIX), history);
    }

    /** The same, with every notice that another host had posted before this call. */
    public OptionalLong afreshAfter(long history) {
        return latest(folder.numbersAfresh(SUFFIX), history);
    }

    private static OptionalLong latest(List<Long> notices, long history) {
        return notices.stream()
                .mapToLong(Long::longValue)
                .filter(named -> named > history)
                .max();
    }

    /** Returns once it is durable. */
    public void post(long laterHistory) {
        post(laterHistory, "own");
    }

    /** The same where several may post at once, each under a name of its own. */
    public void post(long laterHistory, String writer) {
        String draft = folder.numbered(laterHistory, "." + writer + ".partial");
        byte[] text = ("This venue was restored, and has opened as history " + laterHistory + ".\n").getBytes(UTF_8);
        try (DiskFile file = folder.disk().create(draft)) {
            file.write(0, text, 0, text.length);
            file.sync();
        }
        folder.disk().rename(draft, folder.numbered(laterHistory, SUFFIX));
        folder.sync();
    }
}
