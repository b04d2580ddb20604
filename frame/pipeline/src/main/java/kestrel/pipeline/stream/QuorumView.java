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
 * @param absence why it does not
 * @param recovered whether the member that answers has caught up since its start, and so votes
 * @param processes those that it hears from
 */
public record QuorumView(String uncounted, Absence absence, boolean recovered, Map<String, Health> processes) {
    public enum Absence {
        /** All count, or one is on its way out or in. */
        NONE,
        MARKED_OUT,
        MAINTENANCE
    }

    public boolean hasMarkedOut(String member) {
        return absence == Absence.MARKED_OUT && uncounted.equals(member);
    }

    public boolean hasInMaintenance(String member) {
        return absence == Absence.MAINTENANCE && uncounted.equals(member);
    }

    public void write(Encoder out) {
        out.text(uncounted)
                .code(absence)
                .flag(recovered)
                .list(
                        List.copyOf(new TreeMap<>(processes).entrySet()),
                        (process, item) -> process.getValue().write(item.text(process.getKey())));
    }

    public static QuorumView read(Decoder in) {
        String uncounted = in.text();
        Absence absence = in.code(Absence.values());
        boolean recovered = in.flag();
        Map<String, Health> processes = new TreeMap<>();
        in.list(item -> Map.entry(item.text(), Health.read(item)))
                .forEach(process -> processes.put(process.getKey(), process.getValue()));
        return new QuorumView(uncounted, absence, recovered, processes);
    }
}
