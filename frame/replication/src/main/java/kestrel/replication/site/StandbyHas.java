package kestrel.replication.site;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a member of the live site knows its standby to have.
 *
 * @param stamp no promotion can lose an entry up to this
 */
public record StandbyHas(long stamp) {
    public Encoder write() {
        return new Encoder().i64(stamp);
    }

    public static StandbyHas read(Decoder in) {
        return new StandbyHas(in.i64());
    }
}
