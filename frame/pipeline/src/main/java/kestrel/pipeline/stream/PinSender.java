package kestrel.pipeline.stream;

import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import org.jspecify.annotations.Nullable;

/** Tells one replica of a log of a consumer's pin, whenever that is news to it. The replica forgets it at a restart. */
public final class PinSender {
    private @Nullable Link sentOn;
    private long sentGeneration;
    private String sentConsumer = "";
    private long sentPosition;

    public void send(Link link, String service, String consumer, long position) {
        boolean isKnown = link.equals(sentOn)
                && link.generation() == sentGeneration
                && consumer.equals(sentConsumer)
                && position == sentPosition;
        if (link.isOpen() && !isKnown) {
            sentOn = link;
            sentGeneration = link.generation();
            sentConsumer = consumer;
            sentPosition = position;
            link.begin(MessageType.PIN).text(service).text(consumer).varint(position);
            link.send();
        }
    }
}
