package kestrel.replication.site;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a member of the live site knows its standby to have.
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
