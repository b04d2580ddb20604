package kestrel.replication;

import kestrel.protocol.Encoder;

/**
 * What partitions and the order log's leader tell that log's state machine. Ordinals are stored. Each is followed by a partition,
 * and by what {@link AbsentPartitionTimers} or {@link OrderedStopgaps} writes.
 */
enum OrderRecord {
    CLEAR,
    GUARD,
    AWAY,
    BACK,
    // These came with the rules of 0.8.
    SILENT,
    FIRED,
    HEARD,
    FORK,
    STOPGAP,
    STOPGAP_HEARD;

    Encoder start(int partition, Encoder out) {
        return out.code(this).varint(partition);
    }
}
