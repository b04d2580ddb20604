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
 * @param inMaintenance whether that one has been put in maintenance
 * @param processes those that it hears from
 */
public record QuorumView(String uncounted, boolean inMaintenance, Map<String, Health> processes) {
    public void write(Encoder out) {
        out.text(uncounted)
                .flag(inMaintenance)
                .list(
                        List.copyOf(new TreeMap<>(processes).entrySet()),
                        (process, item) -> process.getValue().write(item.text(process.getKey())));
    }

    public static QuorumView read(Decoder in) {
        String uncounted = in.text();
        boolean inMaintenance = in.flag();
        Map<String, Health> processes = new TreeMap<>();
        in.list(item -> Map.entry(item.text(), Health.read(item)))
                .forEach(process -> processes.put(process.getKey(), process.getValue()));
        return new QuorumView(uncounted, inMaintenance, processes);
    }
}
