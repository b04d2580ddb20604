package kestrel.replication.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;
import kestrel.protocol.Sites.Stage;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.site.WitnessFiles.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for the live site's leader, the next change to log in its relation with the standby ({@link Sites}): those
 * that operators ask for, such as a detach or a planned switch, and attaching a standby once it keeps up.
 */
public final class SitePlanner {
    /** A standby keeps up if it lags by less than this. It is attached once it has for as long. */
    public static final long KEEPS_UP_NANOS = 1_000_000_000;

    /** The other partitions take no requests meanwhile. */
    private static final long DRAIN_NANOS = 2_000_000_000;

    /** It is logged only if nothing has changed since it was found safe. */
    private record Change(Sites from, Sites to, long term) {}

    private record Proof(long afterPosition, Consumer<Encoder> answer) {}

    private final Group group;
    private final SiteLease lease;
    private final BooleanSupplier lacksGroup;
    private final List<Proof> proofs = new ArrayList<>();
    private @Nullable Change wanted;
    private long behindAt;
    private long plannedAt;
    // The drain that this member began.
    private long drainVersion;
    private long drainTerm = -1;
    private long drainEndsAt;

    /** @param lacksGroup whether a partition or the order log has no leader */
    public SitePlanner(Group group, SiteLease lease, BooleanSupplier lacksGroup) {
        this.lacksGroup = lacksGroup;
        this.group = group;
        this.lease = lease;
    }

    /** Why the venue cannot take on a new standby, if it cannot. */
    public static Optional<String> whyNoStandby(Venue venue) {
        if (venue.sites().isBound()) {
            return Optional.of("the venue has a standby; to replace it, stop it and run kestrel standby detach first");
        }
        if (venue.owesFence()) {
            return Optional.of(
                    "the venue has begun a new history, and has not claimed its witness; run kestrel venue open first");
        }
        return isUndivided(venue)
                ? Optional.empty()
                : Optional.of("a funds partition is being added; try again once that is over");
    }

    /** {@code led} is the venue as this member has decided it, or null if it does not lead */
    public void onRequest(SiteRequest request, @Nullable Venue led, Consumer<String> answer) {
        boolean awaitsWitness = request.kind() == SiteRequest.Kind.ABANDON
                && !lease.abandon(request.sites().pairing());
        if (lease.hasEnded()) {
            answer.accept("the standby has been promoted");
        } else if (led == null || awaitsWitness) {
            answer.accept("");
        } else if (led.sites().pairing() == request.sites().pairing()) {
            change(request.kind(), led.sites(), answer);
        } else if (request.kind() == SiteRequest.Kind.PAIR) {
            pair(led, request.sites(), answer);
        } else {
            answer.accept(request.kind() == SiteRequest.Kind.HAND_OVER ? "it is no longer the venue's standby" : "");
        }
    }

    /** Null if the venue is as it should be. Call it at each tick of a leader. */
    public @Nullable Venue plan(Venue current, Map<Integer, Long> takenVersions, long nowNanos) {
        Sites now = current.sites();
        Change change = wanted;
        wanted = null;
        if (change != null && change.from.equals(now) && change.term == group.term() && isUndivided(current)) {
            if (change.to.stage() != Stage.HANDED_OVER || current.listing().partitions() == 1) {
                return logged(current, change.to);
            }
            drainVersion = current.version() + 1;
            drainTerm = group.term();
            drainEndsAt = nowNanos + DRAIN_NANOS;
            return logged(current, now.at(Stage.DRAINING));
        }
        if (now.stage() == Stage.DRAINING) {
            if (drainTerm != group.term() || nowNanos > drainEndsAt) {
                return logged(current, now.at(Stage.ATTACHED));
            }
            boolean isDrained = IntStream.range(1, current.listing().partitions())
                    .allMatch(partition -> takenVersions.getOrDefault(partition, 0L) >= drainVersion);
            return isDrained ? logged(current, now.at(Stage.HANDED_OVER)) : null;
        }
        WitnessClient witness = lease.witness();
        if (witness == null) {
            return null;
        }
        if (now.stage() == Stage.ATTACHED && witness.saysDetached(now.attachment())) {
            return logged(current, now.at(Stage.DETACHED));
        }
        if (now.stage() != Stage.DETACHED
                || nowNanos - plannedAt > KEEPS_UP_NANOS
                || !unfitness(nowNanos).isEmpty()) {
            behindAt = nowNanos;
        }
        plannedAt = nowNanos;
        return nowNanos - behindAt >= KEEPS_UP_NANOS && lease.isRenewed()
                ? logged(current, now.attachedAt(current.version() + 1))
                : null;
    }

    /**
     * A standby's member asks how far the log has committed. It is told once a later entry has, which proves that this member still led,
     * and that this site was still the live one.
     */
    public void onAskCommit(long logEnd, Consumer<Encoder> answer) {
        proofs.add(new Proof(logEnd, answer));
    }

    public void onCommit(long commit) {
        while (!proofs.isEmpty() && proofs.getFirst().afterPosition < commit) {
            proofs.removeFirst().answer.accept(new Encoder().varint(commit));
        }
    }

    public void onLeadLost() {
        proofs.forEach(proof -> proof.answer.accept(new Encoder(0)));
        proofs.clear();
    }

    private void pair(Venue led, Sites pair, Consumer<String> answer) {
        whyNoStandby(led).ifPresentOrElse(answer, () -> {
            WitnessClient witness = lease.open(pair);
            witness.begin(reached -> {
                // No message carries the cut.
                Sites next = pair.withCut(led.sites().cut());
                answer.accept(reached ? want(led.sites(), next) : cannotWrite(witness));
            });
        });
    }

    private void change(SiteRequest.Kind kind, Sites now, Consumer<String> answer) {
        Sites alone = now.alone();
        switch (kind) {
            case PAIR, SEIZE -> answer.accept("");
            case DETACH -> detach(now, now.at(Stage.DETACHED), answer);
            case FORGET -> detach(now, alone, answer);
            case ABANDON -> answer.accept(want(now, alone));
            case HAND_OVER -> {
                if (now.stage() == Stage.DRAINING) {
                    answer.accept("");
                    return;
                }
                long nowNanos = group.host.platform().nanos();
                String why = now.stage() != Stage.ATTACHED
                        ? SiteStatus.DETACHED
                        : canDrain(nowNanos) ? unfitness(nowNanos) : SiteStatus.UNDRAINED;
                answer.accept(why.isEmpty() ? want(now, now.at(Stage.HANDED_OVER)) : why);
            }
        }
    }

    /** A standby that is away cannot be told. So the witness must know before any transfer goes on without it. */
    private void detach(Sites now, Sites next, Consumer<String> answer) {
        WitnessClient witness = lease.witness();
        if (witness == null || !now.isBound()) {
            answer.accept(now.isBound() ? "" : want(now, next));
        } else {
            witness.settle(
                    now.attachment(),
                    Verdict.DETACHED,
                    done -> answer.accept(done ? want(now, next) : cannotWrite(witness)));
        }
    }

    private String cannotWrite(WitnessClient witness) {
        return witness.saysPromoted()
                ? "the standby has been promoted"
                : group.name(group.self) + " cannot write to the witness: " + witness.trouble();
    }

    private String want(Sites from, Sites to) {
        wanted = from.equals(to) ? wanted : new Change(from, to, group.term());
        return "";
    }

    /** After a drain that has failed, the other partitions trade for as long again before the next. */
    private boolean canDrain(long nowNanos) {
        return !lacksGroup.getAsBoolean() && (drainTerm < 0 || nowNanos - drainEndsAt >= DRAIN_NANOS);
    }

    private String unfitness(long nowNanos) {
        String shortfall = lease.standby().shortfall(nowNanos);
        long lagNanos = lease.standby().lagNanos(nowNanos);
        return shortfall.isEmpty() && lagNanos >= KEEPS_UP_NANOS
                ? "it is " + lagNanos / 1_000_000 + " ms behind"
                : shortfall;
    }

    private static boolean isUndivided(Venue venue) {
        return venue.placement().pendingSplit() == null;
    }

    private Venue logged(Venue current, Sites next) {
        group.note(
                switch (next.stage()) {
                    case ALONE, FOLLOWING -> "the venue no longer has a standby";
                    case DETACHED -> "the standby is detached: transfers do not wait for it, and it cannot be promoted";
                    case ATTACHED -> "the standby has caught up: transfers now wait for it, and it can be promoted";
                    case DRAINING -> "has the other partitions stop, to hand the venue over";
                    case HANDED_OVER -> "hands the venue over to the standby";
                });
        return current.withSites(next).nextVersion();
    }
}
