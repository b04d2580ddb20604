package kestrel.replication.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Stamp;
import kestrel.replication.OrderMachine;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the logs of a standby with several partitions consistent. The order log takes an entry only once two members have synced its
 * batch, and a partition commits a batch only once the order log has. So the order log's end is always a cut of them all. At a
 * promotion it elects its leader first, and each partition then drops what that log lacks.
 */
final class StandbyCut {
    private static final long REPEAT_NANOS = 100_000_000;

    /**
     * What one member tells other groups.
     *
     * @param stamps from a partition, the one up to which two members have synced. From the order log, each partition's last in it
     * @param attachment the one that its log has reached, or zero
     * @param isOver from partition 0: the other site has stopped. From the order log: it will take no more of that site's entries
     */
    record Word(List<Long> stamps, boolean caughtUp, long attachment, boolean isOver) {}

    private record Heard(int group, Word word, long atNanos) {}

    private final Group group;
    private final Mesh mesh;
    private final List<Integer> groups;
    private final Map<String, Heard> heard = new TreeMap<>();
    private final List<Link> listeners = new ArrayList<>();
    /** At the order log, by partition. At a partition, only its own is used. */
    private final long[] reached;

    private @Nullable Word told;
    private long tellAt;
    private long finalStamp = -1;
    private boolean released;

    /** @param finalStamps for a member of the order log whose site has been promoted, and otherwise empty */
    StandbyCut(Group group, List<Integer> groups, Supplier<List<Long>> finalStamps) {
        this.group = group;
        this.groups = groups;
        mesh = group.host.mesh();
        reached = new long[groups.size()];
        for (int other : groups) {
            if (other != group.partition && (isOrderLog() || other == ClusterSpec.ORDER || other == 0)) {
                mesh.spec().members(other).forEach(name -> listeners.add(mesh.link(name)));
            }
        }
        mesh.on(MessageType.STANDBY_CUT, (from, message) -> {
            int sender = message.count();
            Word word = new Word(message.list(Decoder::i64), message.flag(), message.varint(), message.flag());
            heard.put(from.peer(), new Heard(sender, word, mesh.platform().nanos()));
            take(sender, word);
            List<Long> last = isOrderLog() ? finalStamps.get() : List.of();
            if (!last.isEmpty()) {
                send(from, new Word(last, true, 0, true));
            }
        });
    }

    boolean isOrderLog() {
        return group.partition == ClusterSpec.ORDER;
    }

    void tell(Word own, long nowNanos) {
        if (!own.equals(told) || nowNanos >= tellAt) {
            told = own;
            tellAt = nowNanos + REPEAT_NANOS;
            listeners.forEach(link -> send(link, own));
        }
    }

    /** Whether an entry of this member's log may be appended. */
    boolean admits(Decoder entry) {
        return !isOrderLog()
                || OrderMachine.batchStampsOf(entry).stream()
                        .allMatch(stamp -> stamp <= reached[Stamp.partition(stamp)]);
    }

    /** For a partition: the stamp of its last batch that the order log has committed. */
    long orderedStamp() {
        return reached[group.partition];
    }

    /** For a partition: the stamp after which it must drop the other site's entries, or -1 until that is known. */
    long finalStamp() {
        return finalStamp;
    }

    /** For the order log: whether the other site has stopped. */
    boolean isReleased() {
        return released;
    }

    /** For partition 0: why some other group could not join a promotion, or an empty text. */
    String shortfall(long nowNanos) {
        for (int other : groups) {
            List<Word> words = wordsOf(other, nowNanos);
            if (other != group.partition
                    && words.size() < ClusterSpec.MEMBERS
                    && words.stream().filter(Word::caughtUp).count() < 2) {
                return ServiceNames.funds(other)
                        + " needs two members that have caught up since they started, or else all three";
            }
        }
        return "";
    }

    /** For partition 0. Until a partition has logged an attachment, it needs no lease, and its transfers do not wait. */
    boolean haveAllReached(long attachment, long nowNanos) {
        return groups.stream()
                .filter(other -> other != group.partition && other != ClusterSpec.ORDER)
                .allMatch(other -> wordsOf(other, nowNanos).stream().anyMatch(word -> word.attachment == attachment));
    }

    private List<Word> wordsOf(int other, long nowNanos) {
        return heard.values().stream()
                .filter(one -> one.group == other && nowNanos - one.atNanos < StandbyProgress.SILENCE_NANOS)
                .map(Heard::word)
                .toList();
    }

    private void take(int sender, Word word) {
        int own = group.partition;
        if (isOrderLog()) {
            reached[sender] = Math.max(reached[sender], word.stamps.getFirst());
            released |= word.isOver;
        } else if (sender == ClusterSpec.ORDER && own < word.stamps.size()) {
            if (word.isOver) {
                finalStamp = word.stamps.get(own);
            } else {
                reached[own] = Math.max(reached[own], word.stamps.get(own));
            }
        }
    }

    private void send(Link link, Word word) {
        link.begin(MessageType.STANDBY_CUT)
                .varint(group.partition)
                .list(word.stamps, (stamp, to) -> to.i64(stamp))
                .flag(word.caughtUp)
                .varint(word.attachment)
                .flag(word.isOver);
        link.send();
    }
}
