package kestrel.node;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;

/**
 * A process's answer on which history its data belongs to, and the rule by which the answers of a partition's members
 * establish the venue's. {@link Provenance} admits a data folder by that.
 */
record HistoryReport(Kind kind, long history) {
    static final HistoryReport PENDING = new HistoryReport(Kind.PENDING, History.UNKNOWN);
    static final HistoryReport NONE = new HistoryReport(Kind.NONE, History.UNKNOWN);

    enum Kind {
        /** It is still reading its files. */
        PENDING,
        /** It has lost them. */
        NONE,
        /** From files that have yet to be admitted. */
        CLAIMED,
        SURE
    }

    /**
     * The history that the members of one partition establish, or {@link History#UNKNOWN}. One disk may be bad, so two that
     * agree are enough, and so is one beside a disk that is lost. But a claim of a later history is never outvoted: only the
     * operator can tell two disks from before a restore from one disk of a trial restore.
     *
     * @param others what processes outside the partition have said
     * @param withoutSilent whether a member that has not been heard has had time enough
     */
    static long verdict(List<HistoryReport> heard, Collection<HistoryReport> others, boolean withoutSilent) {
        long admitted = admitted(heard);
        if (admitted != History.UNKNOWN) {
            return admitted;
        }
        if (heard.contains(PENDING) || heard.size() < ClusterSpec.MEMBERS - (withoutSilent ? 1 : 0)) {
            return History.UNKNOWN;
        }
        List<HistoryReport> claims =
                heard.stream().filter(one -> one.kind == Kind.CLAIMED).toList();
        return claims.stream()
                .filter(claim -> 2 * Collections.frequency(claims, claim) > claims.size())
                .mapToLong(HistoryReport::history)
                .filter(history ->
                        Stream.concat(heard.stream(), others.stream()).noneMatch(one -> one.history > history))
                .findAny()
                .orElse(History.UNKNOWN);
    }

    /** The history of a member that has been admitted, or {@link History#UNKNOWN}. */
    static long admitted(List<HistoryReport> heard) {
        return heard.stream()
                .filter(one -> one.kind == Kind.SURE)
                .mapToLong(HistoryReport::history)
                .findFirst()
                .orElse(History.UNKNOWN);
    }

    static HistoryReport read(Decoder in) {
        return new HistoryReport(in.code(Kind.values()), in.signed());
    }

    Encoder write() {
        return new Encoder().code(kind).signed(history);
    }
}
