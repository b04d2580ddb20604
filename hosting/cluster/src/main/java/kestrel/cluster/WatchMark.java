package kestrel.cluster;

import java.util.List;
import kestrel.pipeline.mesh.MemberAddresses.Tenure;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A record in an archive by which one funds member promises to poll that very storage for the notice that ends its
 * venue. A restore by release 0.6.0 reads the marks to learn whether a notice there is sure to stop the old cluster.
 *
 * @param home the cluster's folder on that machine
 * @param promotedMicros when its site took the venue over, or zero
 * @param moves what it knew of its partition's members
 */
record WatchMark(
        String member,
        int partition,
        Address address,
        String home,
        ArchiveSpot spot,
        long promotedMicros,
        List<Move> moves) {
    record Move(String member, Tenure to) {}

    static WatchMark read(Decoder in) {
        return new WatchMark(
                in.text(),
                in.i32(),
                Address.parse(in.text()),
                in.text(),
                ArchiveSpot.read(in),
                in.varint(),
                in.list(item -> new Move(item.text(), Tenure.read(item))));
    }

    Encoder encode() {
        return spot.write(new Encoder()
                        .text(member)
                        .i32(partition)
                        .text(address.toString())
                        .text(home))
                .varint(promotedMicros)
                .list(moves, (move, item) -> move.to.write(item.text(move.member)));
    }
}
