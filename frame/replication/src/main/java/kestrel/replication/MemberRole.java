package kestrel.replication;

import kestrel.replication.site.StandbyMember;

/**
 * What a member of a replicated log is doing. These are the only changes of role:
 *
 * <pre>
 * Standby --promoted--> Forming --has its group's first entry--> Follower <--> Leader
 * </pre>
 *
 * A member of a live site starts as {@link Forming}. The first partition is formed by {@code init}, and skips that role.
 *
 * @param <A> what writes a leader's entries
 */
sealed interface MemberRole<A extends LogAuthor> {
    /** It copies entries that another group has committed, and takes no part in consensus. */
    sealed interface Learner<A extends LogAuthor> extends MemberRole<A> {}

    /** It copies the live site's log, until its own site is promoted. */
    record Standby<A extends LogAuthor>(StandbyMember member) implements Learner<A> {}

    /** Its group may be new, so it has yet to find or make the group's first entry. */
    record Forming<A extends LogAuthor>() implements Learner<A> {}

    /** It votes, and applies entries that it has not decided. An elected member stays so until it can decide. */
    record Follower<A extends LogAuthor>() implements MemberRole<A> {}

    /** It decides what the log holds. */
    record Leader<A extends LogAuthor>(Mandate mandate, A author) implements MemberRole<A> {}

    default boolean mayBecome(MemberRole<A> next) {
        return switch (this) {
            case Standby<A> _ -> next instanceof Forming || next instanceof Follower;
            case Forming<A> _, Leader<A> _ -> next instanceof Follower;
            case Follower<A> _ -> next instanceof Leader;
        };
    }
}
