package kestrel.pipeline;

import java.util.HashMap;
import java.util.Map;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The retention positions of a process's logs. Each consumer sends a <em>pin</em>: the first position that it could
 * still need after a restart. A log is not trimmed past any of its pins.
 */
final class Pins {
    /** @param from the link that brought it, or null if another replica passed it on */
    private record Pin(long position, @Nullable Link from) {}

    private final Mesh mesh;
    private final Map<String, Map<String, Pin>> byService = new HashMap<>();

    Pins(Mesh mesh) {
        this.mesh = mesh;
        mesh.on(
                MessageType.PIN,
                (from, message) -> on(message.text()).put(message.text(), new Pin(message.varint(), from)));
        mesh.onCall(MessageType.ASK_PINS, (question, answer) -> answer.accept(firstHand(question.text())));
    }

    /** The first position that a consumer still needs. Until it has said, that is all of them. */
    long of(String service, String consumer) {
        Pin pin = on(service).get(consumer);
        return pin == null ? 0 : pin.position();
    }

    /** Takes the pins that have reached another replica, since a consumer may be cut off from this one alone. */
    void askOf(String peer, String service) {
        mesh.link(peer).call(MessageType.ASK_PINS, new Encoder().text(service), answer -> {
            while (answer != null && answer.hasRemaining()) {
                String consumer = answer.text();
                long position = answer.varint();
                if (position > of(service, consumer)) {
                    on(service).put(consumer, new Pin(position, null));
                }
            }
        });
    }

    private Encoder firstHand(String service) {
        Encoder out = new Encoder();
        on(service).forEach((consumer, pin) -> {
            if (pin.from() != null && pin.from().isOpen()) {
                out.text(consumer).varint(pin.position());
            }
        });
        return out;
    }

    private Map<String, Pin> on(String service) {
        return byService.computeIfAbsent(service, _ -> new HashMap<>());
    }
}
