package kestrel.state;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** A machine whose output is a pure function of its merged inputs: a shard, the transfer lane or settlement. */
public interface DerivedMachine extends StateMachine {
    /**
     * Applies one upstream entry. Entries come in order of stamp.
     *
     * @param source for a lane, the funds partition; for settlement, the lane. Within one stamp settlement gets the
     *     transfer lane first, then the shards in order
     * @param out empty; whatever is written to it becomes one entry of this service's log, with the same stamp
     */
    void apply(int source, long stamp, Decoder in, Encoder out);
}
