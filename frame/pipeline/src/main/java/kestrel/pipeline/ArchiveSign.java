package kestrel.pipeline;

import kestrel.log.Folder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a process has just left in its archive, at a tool's wish. No copy of the archive has it, however recent.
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
