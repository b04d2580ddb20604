package kestrel.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Sites;
import kestrel.protocol.Sites.Stage;
import kestrel.replication.site.SitePlanner;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.SiteStatus.Part;

/**
 * Combines the {@link SiteStatus} answers of one site's funds members into one view of the live site and its standby,
 * for the {@code standby} and {@code status} commands. It has at least one answer.
 */
public record SitesView(List<SiteStatus> members) {
    public static final String ONLY_FOLLOWS =
            "this site is a standby, which only follows; give --dir the live site's folder";

    /** The leader's, or else that of the member which is furthest on. */
    public SiteStatus best() {
        return Collections.min(
                members,
                Comparator.<SiteStatus, Boolean>comparing(member -> member.part() != Part.LEADS)
                        .thenComparing(SiteStatus::isOfStandby)
                        .thenComparing(member -> member.sites().stage() != Stage.HANDED_OVER)
                        .thenComparing(member -> member.part() == Part.CATCHES_UP)
                        .thenComparing(member -> !member.obstacle().isEmpty())
                        .thenComparingLong(SiteStatus::lagNanos));
    }

    public Sites sites() {
        return best().sites();
    }

    public boolean isStandby() {
        return best().isOfStandby();
    }

    public boolean hasLeader() {
        return best().part() == Part.LEADS;
    }

    /** Whether the venue has left this site for its standby. */
    public boolean isSuperseded() {
        return !isStandby() && sites().stage() == Stage.HANDED_OVER;
    }

    public boolean isBeingPromoted() {
        return members.stream().anyMatch(member -> member.part() == Part.TAKES_OVER);
    }

    public long lagMillis() {
        return best().lagNanos() / 1_000_000;
    }

    public long compared() {
        return members.stream().mapToLong(SiteStatus::compared).sum();
    }

    /** Why even a forced promotion would be unsafe, or an empty text. */
    public String obstacle() {
        if (!isStandby()) {
            return !sites().hasStandby()
                    ? "the venue has no standby"
                    : isSuperseded()
                            ? "it has been promoted"
                            : !hasLeader()
                                    ? "funds has no leader to ask"
                                    : sites().isBound() ? "" : SiteStatus.DETACHED;
        }
        long caughtUp = members.stream()
                .filter(member -> member.part() != Part.CATCHES_UP)
                .count();
        return caughtUp >= 2 || members.size() == ClusterSpec.MEMBERS
                ? best().obstacle()
                : "it needs two funds members that have caught up since they started, or else all three. Start what is down;"
                        + " one of them may have an empty disk";
    }

    /** Why the standby could not take over and trade, or an empty text. */
    public String whyNotReady() {
        if (!obstacle().isEmpty()) {
            return obstacle();
        }
        return isStandby()
                ? SiteStatus.agreedShortfall(
                        members.stream().map(SiteStatus::shortfall).toList())
                : best().shortfall();
    }

    public boolean keepsUp() {
        return whyNotReady().isEmpty() && best().lagNanos() < SitePlanner.KEEPS_UP_NANOS / 2;
    }

    /** For an operator. None if the venue has one site. */
    public List<String> sentences() {
        if (isSuperseded()) {
            return List.of("the venue has moved to its other site");
        }
        if (isBeingPromoted() && isStandby()) {
            return List.of("this standby is being promoted");
        }
        if (!isStandby() && !sites().hasStandby()) {
            return List.of();
        }
        List<String> lines = new ArrayList<>();
        lines.add((isStandby() ? "this site is a standby, " : "the standby is ") + lagMillis() + " ms behind, and "
                + (whyNotReady().isEmpty() ? "could be promoted" : "is not ready: " + whyNotReady()));
        if (!best().hearsOtherSite()) {
            lines.add(
                    isStandby()
                            ? "the live site is silent"
                            : "the standby is silent"
                                    + (sites().isBound()
                                            ? ", so transfers, freezes and revocations are not confirmed. Bring it back, or run kestrel standby detach"
                                            : ""));
        }
        witnessTrouble().ifPresent(trouble -> lines.add("a funds member cannot read the witness: " + trouble));
        return lines;
    }

    public Optional<String> witnessTrouble() {
        return members.stream()
                .map(SiteStatus::witnessTrouble)
                .filter(trouble -> !trouble.isEmpty())
                .findFirst();
    }
}
