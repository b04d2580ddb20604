package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.operate.Stopgap;
import kestrel.state.Memory;

/** Numbers the {@link Stopgap}s that partitions propose, and keeps each until all have heard of it. This is replicated state of the order log. */
final class OrderedStopgaps {
    private final Memory memory;
    /** By partition, the number of the last that it has heard of. */
    private final Map<Integer, Long> heard = new TreeMap<>();

    private List<Stopgap> kept = List.of();

    OrderedStopgaps(Memory memory) {
        this.memory = memory;
    }

    static void propose(int partition, Stopgap stopgap, Encoder out) {
        stopgap.write(OrderRecord.STOPGAP.start(partition, out));
    }

    static void heard(int partition, long number, Encoder out) {
        OrderRecord.STOPGAP_HEARD.start(partition, out).varint(number);
    }

    /** In order. */
    List<Stopgap> unheardBy(int partition) {
        if (kept.isEmpty()) {
            return kept;
        }
        long known = heard.getOrDefault(partition, 0L);
        return kept.stream().filter(each -> each.number() > known).toList();
    }

    /**
     * Several partitions may propose the same. Once partition 0 has decided it, the same again is a new one.
     *
     * @param stamp the least number. So numbers also rise through a restore, which may drop stopgaps that a partition has heard of
     * @param isFirstAway otherwise it is dropped, since partition 0 may have decided the action, and lifted it again
     */
    void onProposed(Stopgap proposed, long stamp, boolean isFirstAway) {
        boolean isNew = proposed.number() == Stopgap.UNNUMBERED;
        if (isNew
                && (!isFirstAway
                        || unheardBy(0).stream()
                                .anyMatch(each ->
                                        each.numbered(Stopgap.UNNUMBERED).equals(proposed)))) {
            return;
        }
        long last = Math.max(lastHeard(), kept.isEmpty() ? 0 : kept.getLast().number());
        List<Stopgap> more = new ArrayList<>(kept);
        more.add(isNew ? proposed.numbered(Math.max(stamp, last + 1)) : proposed);
        keep(more);
    }

    void onHeard(int partition, Decoder record, int partitions) {
        Long before = heard.get(partition);
        memory.onUndo(() -> heard.compute(partition, (_, _) -> before));
        heard.merge(partition, record.varint(), Math::max);
        long byAll = IntStream.range(0, partitions)
                .mapToLong(each -> heard.getOrDefault(each, 0L))
                .min()
                .orElse(0);
        keep(kept.stream().filter(each -> each.number() > byAll).toList());
    }

    /** As records. */
    void save(Encoder out) {
        heard.forEach((partition, number) -> heard(partition, number, out));
        kept.forEach(stopgap -> propose(0, stopgap, out));
    }

    private long lastHeard() {
        return heard.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    private void keep(List<Stopgap> next) {
        List<Stopgap> before = kept;
        memory.onUndo(() -> kept = before);
        kept = next;
    }
}
