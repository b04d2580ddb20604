package kestrel.history;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The head of a {@link MergedFile} of the ledger's index.
 *
 * @param parts the stretches that it sums up, in order
 * @param unknown a bit for each part in which the ledger had lost entries. Such a part may have any key, and the file's sums are not whole
 */
record MergedStretch(List<Stretch> parts, int unknown) {
    static MergedStretch read(Decoder in) {
        return new MergedStretch(
                in.list(part -> new Stretch(
                        part.count(),
                        part.varint(),
                        new Cursor(part.varint(), part.i32()),
                        part.varint(),
                        part.varint(),
                        part.varint(),
                        part.count())),
                in.count());
    }

    Encoder write() {
        return new Encoder()
                .list(
                        parts,
                        (part, out) -> out.varint(part.level())
                                .varint(part.from())
                                .varint(part.to().position())
                                .i32(part.to().chain())
                                .varint(part.lastEntry())
                                .varint(part.firstStamp())
                                .varint(part.lastStamp())
                                .varint(part.bucketBits()))
                .varint(unknown);
    }

    /** Those that have their bit set, and those that are unknown. */
    List<Stretch> partsAmong(int bits) {
        return IntStream.range(0, parts.size())
                .filter(part -> ((bits | unknown) & 1 << part) != 0)
                .mapToObj(parts::get)
                .toList();
    }
}
