package kestrel.pipeline.stream;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.pipeline.health.Health;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What one funds member would rely on if it led now. It tells whether a process can stop without an order being refused.
 *
 * @param uncounted the member that does not count by its log, or an empty text
 * @param markedOut whether that one is out, and not on its way out or in
 * @param inMaintenance for a leader, the follower that is about to be stopped; or an empty text
 * @param recovered whether the member that answers has caught up since its start, and so votes
 * @param processes the twins and spares that it hears from
 * @param linked every process with which it has an open link
 */
public record QuorumView(
        String uncounted,
        boolean markedOut,
        String inMaintenance,
        boolean recovered,
        Map<String, Health> processes,
        List<String> linked) {
    public boolean hasMarkedOut(String member) {
        return markedOut && uncounted.equals(member);
    }

    public void write(Encoder out) {
        out.text(uncounted)
                .flag(markedOut)
                .text(inMaintenance)
                .flag(recovered)
                .list(linked, (name, item) -> item.text(name))
                .list(
                        List.copyOf(new TreeMap<>(processes).entrySet()),
                        (process, item) -> process.getValue().write(item.text(process.getKey())));
    }

    public static QuorumView read(Decoder in) {
        String uncounted = in.text();
        boolean markedOut = in.flag();
        String inMaintenance = in.text();
        boolean recovered = in.flag();
        List<String> linked = in.list(Decoder::text);
        Map<String, Health> processes = new TreeMap<>();
        in.list(item -> Map.entry(item.text(), Health.read(item)))
                .forEach(process -> processes.put(process.getKey(), process.getValue()));
        return new QuorumView(uncounted, markedOut, inMaintenance, recovered, processes, linked);
    }
}
