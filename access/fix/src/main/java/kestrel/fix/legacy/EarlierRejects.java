package kestrel.fix.legacy;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import kestrel.protocol.Decoder;

/** The {@code too_late} rejects that release 0.5.0 had put off until it knew their OrigClOrdID, and still owed at the upgrade. */
public final class EarlierRejects {
    /** The request that is rejected. A record that holds only this says that the reject has been sent. */
    public record Key(long account, long id) {}

    public record Owed(String type, long target, String clOrdId, String origClOrdId, String symbol, String text) {}

    private final Map<Key, Owed> owed = new LinkedHashMap<>(0);

    /** Takes one record of the session store as it is loaded. */
    public void load(Decoder in) {
        owed.compute(new Key(in.varint(), in.varint()), (_, _) -> in.hasRemaining() ? read(in) : null);
    }

    /** Hands over each reject that is still owed, oldest first, and forgets it. */
    public void drain(BiConsumer<Key, Owed> send) {
        owed.forEach(send);
        owed.clear();
    }

    public void clear() {
        owed.clear();
    }

    private static Owed read(Decoder in) {
        return new Owed(in.text(), in.varint(), in.text(), in.text(), in.text(), in.text());
    }
}
