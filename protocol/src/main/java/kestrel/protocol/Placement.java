package kestrel.protocol;

import java.util.List;

/**
 * Which processes hold the twins of each derived service.
 *
 * @param twins process names for each lane in order, and last for settlement
 */
public record Placement(List<List<String>> twins) {
    public int settlementIndex() {
        return twins.size() - 1;
    }

    public List<String> settlement() {
        return twins.getLast();
    }

    public void write(Encoder out) {
        out.list(twins, (names, list) -> list.list(names, (name, item) -> item.text(name)));
    }

    public static Placement read(Decoder in) {
        return new Placement(in.list(names -> names.list(Decoder::text)));
    }
}
