package kestrel.replication.site;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A live site's answer on how far its standby has confirmed the log. Tools ask, so that they show nothing that a
 * promotion could lose.
 *
 * @param stamp no promotion can lose an entry up to this
 * @param newestSecret those of its members, by index, that have proved this site's newest secret
 */
public record StandbyHas(long stamp, List<Integer> newestSecret) {
    public Encoder write() {
        return new Encoder().i64(stamp).list(newestSecret, (member, out) -> out.varint(member));
    }

    public static StandbyHas read(Decoder in) {
        return new StandbyHas(in.i64(), in.list(Decoder::count));
    }
}
