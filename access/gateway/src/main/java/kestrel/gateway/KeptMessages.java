package kestrel.gateway;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** A caller's messages for funds that were read after all, since a pause takes a moment to stop a connection. They keep their order. */
final class KeptMessages {
    interface Taker {
        void take(int partition, int weight, Decoder message);
    }

    private final Encoder bytes = new Encoder(0);
    private final Decoder reader = new Decoder();
    private final Decoder message = new Decoder();
    private int takenBytes;

    void add(int partition, int weight, Decoder added) {
        bytes.varint(partition).varint(weight).varint(added.remaining()).raw(added);
    }

    /** With those that have been taken, whose room is not used again. */
    int size() {
        return bytes.size();
    }

    /** Hands over the oldest, until their weight reaches the limit. Returns whether any are left. */
    boolean take(long mostWeight, Taker taker) {
        reader.wrap(bytes.array(), takenBytes, bytes.size() - takenBytes);
        for (long left = mostWeight; left > 0 && reader.hasRemaining(); ) {
            int partition = reader.count();
            int weight = reader.count();
            taker.take(partition, weight, reader.blob(message));
            left -= weight;
        }
        takenBytes = reader.offset();
        return reader.hasRemaining();
    }
}
