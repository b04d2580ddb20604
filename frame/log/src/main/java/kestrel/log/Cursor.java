package kestrel.log;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Origin;

/**
 * A place between two entries of a log.
 *
 * @param position bytes before it
 * @param chain the checksum of all entries before it, which tells two histories apart
 */
public record Cursor(long position, int chain) {
    public static final Cursor START = new Cursor(0, 0);

    /** Where the log of a funds partition starts that a release up to 0.3.0 added.  */
    public static final Cursor FORK = new Cursor(Origin.FORK_POSITION, 0);

    public void write(Encoder out) {
        out.varint(position).i32(chain);
    }

    public static Cursor read(Decoder in) {
        long position = in.varint();
        if (position < 0) {
            throw new MalformedException("a log position is negative");
        }
        return new Cursor(position, in.i32());
    }
}
