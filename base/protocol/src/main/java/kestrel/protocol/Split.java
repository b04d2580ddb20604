package kestrel.protocol;

import java.util.List;

/**
 * A funds partition that is added while the venue trades. Its members copy another partition's log, and go on from one of its
 * entries, the <em>fork</em>, with every other account.
 *
 * @param members their names, in order
 * @param version of the venue in which it began
 * @param witnesses from {@link Stage#FORKING} on, a number for the life of each member that was copying then
 * @param start from {@link Stage#DONE} on, the end of the fork, where lanes start to read the new partition's log
 */
public record Split(
        int partition, int from, List<String> members, long version, Stage stage, List<Long> witnesses, Origin start) {
    /** A partition holds at least one account in this many. */
    public static final int MAX_DILUTION = 512;

    /**
     * The new partition uses no stamp for this long after the fork's, so that shards need not wait while it elects a leader.
     * Logs depend on it.
     */
    public static final long HEAD_START_MICROS = 500_000;

    /** Ordinals are stored. */
    public enum Stage {
        /** It can still be called off. */
        COPYING,
        /** Funds has divided the accounts, and refuses those that move. Clients have not been told. */
        FORKING,
        DONE
    }

    public Split(int partition, int from, List<String> members, long version) {
        this(partition, from, members, version, Stage.COPYING, List.of(), new Origin(partition, 0, 0));
    }

    /** Of the new partition's first entry, which is empty. Only lanes that merge its log need a head start. */
    public static long firstStamp(long forkStamp, int partition, boolean merged) {
        return Stamp.next(forkStamp, Stamp.micros(forkStamp) + (merged ? HEAD_START_MICROS : 0), partition);
    }

    public Split forking(List<Long> lives) {
        return new Split(partition, from, members, version, Stage.FORKING, List.copyOf(lives), start);
    }

    public Split done(Origin forkEnd) {
        return new Split(partition, from, members, version, Stage.DONE, witnesses, forkEnd);
    }

    void write(Encoder out) {
        out.varint(partition).varint(from).list(members, (name, to) -> to.text(name));
        out.varint(version).code(stage).list(witnesses, (life, to) -> to.i64(life));
        start.write(out);
    }

    static Split read(Decoder in) {
        return new Split(
                in.count(),
                in.count(),
                in.list(Decoder::text),
                in.varint(),
                in.code(Stage.values()),
                in.list(Decoder::i64),
                Origin.read(in));
    }
}
