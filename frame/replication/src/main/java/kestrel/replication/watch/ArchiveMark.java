package kestrel.replication.watch;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.protocol.Sites;

/** The mark by which a funds member promises a venue that release 0.6.0 restores that it looks for notices in this archive. */
@FunctionalInterface
public interface ArchiveMark {
    /** For a cluster that is never restored. */
    ArchiveMark NONE = (_, _, _) -> Finding.NOTHING;

    /**
     * Brings the mark up to date, and takes back any that the member left in other storage. It blocks, and throws
     * {@code UncheckedIOException} if the archive cannot be read. Safe from any thread.
     *
     * @param isThere whether this is the member's archive, and not what is left while that is away
     */
    Finding keep(MemberAddresses memberAddresses, Sites sites, BooleanSupplier isThere);

    /** The same once the upgrade is final. With no marks, a restore by release 0.6.0 opens only on an operator's word. */
    default Finding takeBack(BooleanSupplier isThere) {
        return Finding.NOTHING;
    }

    /**
     * What one look has shown.
     *
     * @param successor a later history whose notice was found
     * @param obstacle why the member might miss a notice, and so must take no part, or an empty text
     */
    record Finding(OptionalLong successor, String obstacle) {
        public static final Finding NOTHING = new Finding(OptionalLong.empty(), "");
    }
}
