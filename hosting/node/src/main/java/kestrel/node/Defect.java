package kestrel.node;

import java.util.List;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import kestrel.state.DerivedMachine;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a bug, in the simulator and in chaos runs: the shard throws in the middle of any batch that has results,
 * from a stamp on. It is a file in the data folder, which only a test cluster's process reads.
 */
public record Defect(int shard, long fromStamp) {
    private static final String FILE = "defect";

    public void plant(Folder data) {
        RecordFile.replace(data, FILE, new Encoder().varint(shard).i64(fromStamp));
    }

    public static void remove(Folder data) {
        data.disk().delete(data.file(FILE));
        data.sync();
    }

    public static @Nullable Defect find(Folder data) {
        Decoder in = RecordFile.read(data, FILE);
        return in == null ? null : new Defect(in.count(), in.i64());
    }

    DerivedMachine infect(DerivedMachine machine) {
        return new DerivedMachine() {
            @Override
            public void apply(int source, long stamp, Decoder in, Encoder out) {
                machine.apply(source, stamp, in, out);
                if (stamp >= fromStamp && !out.isEmpty()) {
                    throw new IllegalStateException("a planted defect");
                }
            }

            @Override
            public @Nullable TradeExtract lastTrades() {
                return machine.lastTrades();
            }

            @Override
            public void setAside(List<Long> fromStamps) {
                machine.setAside(fromStamps);
            }

            @Override
            public void save(Encoder out) {
                machine.save(out);
            }

            @Override
            public void load(Decoder in) {
                machine.load(in);
            }
        };
    }
}
