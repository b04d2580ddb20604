package kestrel.node;

import java.util.HashMap;
import java.util.Map;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/** A process's own note that it has been told that it can stop, for when no leader can log that, as at a standby. */
final class UnloggedLeases {
    private UnloggedLeases() {}

    static void serve(Mesh mesh) {
        // By asker, so that one which withdraws leaves another's yes standing.
        Map<Long, Long> ends = new HashMap<>();
        mesh.onCall(MessageType.KEEP_STOP_LEASE, (question, answer) -> {
            long nowNanos = mesh.platform().nanos();
            if (question.hasRemaining()) {
                ends.put(question.i64(), nowNanos + question.varint());
            }
            ends.values().removeIf(end -> end <= nowNanos);
            answer.accept(new Encoder(1).flag(!ends.isEmpty()));
        });
    }
}
