package kestrel.replication.consensus;

/**
 * Which members count, as every entry records. One member at a time goes round: all, leaving, out, joining, all. Each step is
 * logged only once the one before has committed. In any phase but {@code ALL} that member neither leads nor counts, so the other
 * two hold every commit; a log that says {@code OUT} proves that both of them know it.
 */
public record Membership(Phase phase, int member) {
    public static final Membership ALL = new Membership(Phase.ALL, 0);

    public enum Phase {
        ALL,
        LEAVING,
        OUT,
        JOINING,
        /** Only earlier releases logged it. It allows no more than {@link #LEAVING} does. */
        MAINTENANCE
    }

    /** An epoch is a term and a membership in one number. Maintenance has the bits of {@code ALL}, which names no member. */
    public static Membership of(long epoch) {
        Phase phase = Phase.values()[(int) epoch & 3];
        int member = (int) (epoch >> 2) & 3;
        return phase == Phase.ALL && member > 0
                ? new Membership(Phase.MAINTENANCE, member - 1)
                : new Membership(phase, member);
    }

    public static long term(long epoch) {
        return epoch >>> 4;
    }

    public long epoch(long term) {
        return term << 4 | (phase == Phase.MAINTENANCE ? (member + 1) << 2 : member << 2 | phase.ordinal());
    }

    public boolean counts(int index) {
        return phase == Phase.ALL || index != member;
    }

    boolean isOut(int index) {
        return phase == Phase.OUT && index == member;
    }
}
