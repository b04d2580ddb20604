package kestrel.node;

import java.util.HashMap;
import java.util.Map;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/**
 * Keeps in memory the leases by which this process may be stopped for maintenance, for when no leader can log them, as
 * at a standby site. A command asks the processes that cover for one before it stops that one.
 */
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
