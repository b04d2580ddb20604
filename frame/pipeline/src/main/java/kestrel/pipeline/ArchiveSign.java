package kestrel.pipeline;

import kestrel.log.Folder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A numbered file that a process has just written to its archive, because a tool asked. A tool that finds it is looking
 * at the storage that the process uses, since no copy, however recent, has the file.
 *
 * @param number zero if it has left none, since its archive is a bucket or is away
 */
public record ArchiveSign(boolean usesBucket, long number) {
    static final String SUFFIX = ".sign";

    public static ArchiveSign read(Decoder in) {
        return new ArchiveSign(in.flag(), in.varint());
    }

    Encoder write() {
        return new Encoder().flag(usesBucket).varint(number);
    }

    /** It blocks. */
    public boolean isIn(Folder archive, String process) {
        return number > 0
                && ArchiveVisits.folderOf(process, archive).numbersAfresh(SUFFIX).stream()
                        .anyMatch(seen -> seen >= number);
    }
}
