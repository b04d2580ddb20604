package kestrel.matching;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.SliceReader;
import kestrel.state.DerivedMachine;

/** Copies transfers and listings into a log of their own, so that settlement never has to pin the funds log. */
public final class TransferLane implements DerivedMachine {
    @Override
    public void apply(int source, long stamp, Decoder in, Encoder out) {
        if (!SliceReader.isMarker(in)) {
            out.raw(in);
        }
    }

    @Override
    public void save(Encoder out) {}

    @Override
    public void load(Decoder in) {}
}
