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
    private static final class Pin {
        long position;
        /** The link that brought it, or null if another replica passed it on. */
        @Nullable
        Link from;

        /** A twin's pin goes back at each of its starts, so only one beyond this is progress. */
        long furthest;

        long advancedAt;

        boolean isFirstHand() {
            return from != null && from.isOpen();
        }
    }

    private final Mesh mesh;
    private final Map<String, Map<String, Pin>> byService = new HashMap<>();

    Pins(Mesh mesh) {
        this.mesh = mesh;
        mesh.on(MessageType.PIN, (from, message) -> {
            Pin pin = find(message.text(), message.text());
            long position = message.varint();
            // All members of a replicated log pin under one name, and one that is behind needs no more than the others
            // do.
            if (position > pin.position || from.equals(pin.from) || !pin.isFirstHand()) {
                move(pin, position, from);
            }
        });
        mesh.onCall(MessageType.ASK_PINS, (question, answer) -> answer.accept(firstHand(question.text())));
    }

    /** The first position that a consumer still needs. Until it has said, that is all of them. */
    long of(String service, String consumer) {
        return find(service, consumer).position;
    }

    /** How long a consumer's pin has made no progress. */
    long stillNanos(String service, String consumer) {
        return mesh.platform().nanos() - find(service, consumer).advancedAt;
    }

    /** Whether the process that sent its pin is linked to this one. */
    boolean isPresent(String service, String consumer) {
        return find(service, consumer).isFirstHand();
    }

    /** Takes the pins that have reached another replica, since a consumer may be cut off from this one alone. */
    void askOf(String peer, String service) {
        mesh.link(peer).call(MessageType.ASK_PINS, new Encoder().text(service), answer -> {
            while (answer != null && answer.hasRemaining()) {
                Pin pin = find(service, answer.text());
                long position = answer.varint();
                if (position > pin.position) {
                    move(pin, position, null);
                }
            }
        });
    }

    private Encoder firstHand(String service) {
        Encoder out = new Encoder();
        on(service).forEach((consumer, pin) -> {
            if (pin.isFirstHand()) {
                out.text(consumer).varint(pin.position);
            }
        });
        return out;
    }

    private void move(Pin pin, long position, @Nullable Link from) {
        pin.position = position;
        pin.from = from;
        if (position > pin.furthest) {
            pin.furthest = position;
            pin.advancedAt = mesh.platform().nanos();
        }
    }

    private Pin find(String service, String consumer) {
        return on(service).computeIfAbsent(consumer, _ -> {
            Pin unheard = new Pin();
            unheard.advancedAt = mesh.platform().nanos();
            return unheard;
        });
    }

    private Map<String, Pin> on(String service) {
        return byService.computeIfAbsent(service, _ -> new HashMap<>());
    }
}
