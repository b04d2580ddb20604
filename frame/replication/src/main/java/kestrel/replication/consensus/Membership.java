package kestrel.replication.consensus;

/**
 * Which members count, as every entry records. One member at a time goes round: all, leaving, out, joining, all. Each
 * step is logged only once the one before has committed. In any phase but {@code ALL} that member neither leads nor
 * counts, so the other two hold every commit; a log that says {@code OUT} proves that both of them know it.
 */
public record Membership(Phase phase, int member) {
    public static final Membership ALL = new Membership(Phase.ALL, 0);

    public enum Phase {
        ALL,
        LEAVING,
        OUT,
        JOINING
    }

    /** An epoch is a term and a membership in one number. */
    public static Membership of(long epoch) {
        return new Membership(Phase.values()[(int) epoch & 3], (int) (epoch >> 2) & 3);
    }

    public static long term(long epoch) {
        return epoch >>> 4;
    }

    public long epoch(long term) {
        return term << 4 | (long) member << 2 | phase.ordinal();
    }

    public boolean counts(int index) {
        return phase == Phase.ALL || index != member;
    }

    /** Whether nobody can commit or be elected without that member. The phase before has committed, so both others know. */
    boolean isInEveryQuorum(int index) {
        return phase == Phase.OUT && counts(index);
    }

    boolean isOut(int index) {
        return phase == Phase.OUT && index == member;
    }
}
