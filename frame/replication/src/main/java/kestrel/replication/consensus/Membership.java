package kestrel.replication.consensus;

import kestrel.pipeline.spec.ClusterSpec;

/**
 * Which members count, as every entry records. One member at a time goes round: all, leaving, out or maintenance, joining,
 * all. Each step is logged only once the one before has committed. In any phase but {@code ALL} that member neither leads nor
 * counts, so the other two hold every commit; a log that says {@code OUT} or {@code MAINTENANCE} proves that both of them know it.
 *
 * <p>The two differ in what they allow. While a member is out, the others can restart without it. While it is in maintenance,
 * its {@link #keeper} can take it back without the third. No phase can allow both: see journal/rejoining.md.
 */
public record Membership(Phase phase, int member) {
    public static final Membership ALL = new Membership(Phase.ALL, 0);

    public enum Phase {
        ALL,
        LEAVING,
        OUT,
        JOINING,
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

    /** If either could take a member back, one with an old disk could go on with each in turn, and neither would know. */
    public static int keeper(int member) {
        return (member + 1) % ClusterSpec.MEMBERS;
    }

    /** Whether this candidate may lead with the vote of one that does not count. All three then count again. */
    boolean takesBack(int candidate, int voter) {
        return phase == Phase.MAINTENANCE && voter == member && candidate == keeper(member);
    }

    /** Whether nobody can commit or be elected without that member. */
    boolean isInEveryQuorum(int index) {
        return phase == Phase.OUT ? counts(index) : takesBack(index, member);
    }

    boolean isOut(int index) {
        return phase == Phase.OUT && index == member;
    }
}
