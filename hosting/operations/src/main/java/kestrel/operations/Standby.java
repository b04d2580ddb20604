package kestrel.operations;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import kestrel.audit.ProgressTimeout;
import kestrel.client.ClientException;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.cluster.LocalWitness;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.SitesView;
import kestrel.cluster.StandbyFolder;
import kestrel.cluster.WitnessPlace;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Key;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Remark;
import kestrel.replication.site.SitePlanner;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteRequest.Kind;
import kestrel.replication.site.SiteStatus;
import org.jspecify.annotations.Nullable;

/** Makes, detaches and promotes a standby site. The funds members do each step themselves, so a command that is cut short can be run again. */
public final class Standby {
    /** Long enough for any hiccup on the way to the standby and the witness, and short enough to wait out in a disaster. */
    private static final long LEASE_MILLIS = 10_000;
    /** An election at the live site is no sign that it is lost. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** For a standby that has just started to be attached, or for a burst's lag to pass. */
    private static final Duration CATCHING_UP = Duration.ofSeconds(15);

    private final Cluster cluster;
    private final Duration timeout;

    /** {@code timeout} bounds each wait for the cluster. */
    public Standby(Cluster cluster, Duration timeout) {
        this.cluster = cluster;
        this.timeout = timeout;
    }

    public SitesView view() {
        return cluster.sites()
                .orElseThrow(() -> new CommandException("no funds member answers; start the site with kestrel up"));
    }

    /** For a standby: returns how it stands once it is ready and keeps up, or has had the time to be. */
    public SitesView settle() {
        ProgressTimeout patience = new ProgressTimeout(CATCHING_UP);
        SitesView now = view();
        while (follows(now) && now.best().hearsOtherSite() && !now.keepsUp() && patience.waitMore("")) {
            now = view();
        }
        return now;
    }

    /** For the live site. See {@link StandbyFolder} for the path and the plan. */
    public ClusterFolder init(Path path, Path witnessPath, @Nullable ClusterPlan plan) {
        ClusterFolder live = cluster.folder();
        var _ = live.operator();
        WitnessPlace witness = WitnessPlace.of(witnessPath, List.of(live.path(), path));
        Sites before = liveSites();
        requireKey();
        try (Site site = new Site(cluster, timeout)) {
            LocalWitness.requireShared(site.survey().wiring().venue().witness());
            SitePlanner.whyNoStandby(site.survey().wiring().venue()).ifPresent(why -> {
                throw new CommandException(why);
            });
            // A split that was called off can leave members of an order log that is not in use.
            List<Integer> groups = site.survey().wiring().groups();
            List<ProcessSpec> processes = site.processes().stream()
                    .filter(process -> groups.contains(process.partition()))
                    .toList();
            StandbyFolder folder = new StandbyFolder(live, processes, before.live() + 1, path, plan);
            Sites pair = before.paired(new SecureRandom().nextLong() | 1, witness.name(), LEASE_MILLIS);
            witness.probe(live);
            witness.install(live);
            insist(
                    Kind.PAIR,
                    pair,
                    "the venue to take on a standby",
                    view -> view.sites().pairing() == pair.pairing());
            try {
                site.remark("add a standby site");
                return folder.write(processes, pair.pairing(), witness, standby -> StandbySeed.fill(site, standby));
            } catch (RuntimeException e) {
                var _ = cluster.changeSites(new SiteRequest(Kind.FORGET, pair));
                throw e;
            }
        }
    }

    /**
     * For the live site: lets transfers go on without the standby.
     *
     * @param forGood whether the venue also forgets the standby, which would otherwise be attached again once it has caught up
     * @param withoutWitness the operator's word that the standby will never be promoted
     */
    public void detach(boolean forGood, boolean withoutWitness) {
        var _ = cluster.folder().operator();
        Sites pair = liveSites();
        if (!pair.hasStandby()) {
            throw new CommandException("the venue has no standby");
        }
        requireKey();
        Kind kind = withoutWitness ? Kind.ABANDON : forGood ? Kind.FORGET : Kind.DETACH;
        insist(kind, pair, "the standby to be detached", view -> {
            Sites now = view.sites();
            if (!withoutWitness
                    && !view.hasLeader()
                    && view.members().stream()
                            .noneMatch(member -> member.witnessTrouble().isEmpty())) {
                throw new CommandException("no funds member reaches the witness, so the standby may have been promoted."
                        + " If both are gone for good, add --force");
            }
            return view.hasLeader()
                    && (now.pairing() != pair.pairing()
                            || (kind == Kind.DETACH && (!now.isBound() || now.attachment() != pair.attachment())));
        });
        remark("detach the standby site" + (withoutWitness ? " without the witness" : forGood ? " for good" : ""));
    }

    /** For a standby. Returns the venue once this site leads it, when the other can confirm nothing more. */
    public Venue promote(boolean force) {
        var _ = cluster.folder().operator();
        SitesView first = view();
        if (cluster.folder().file().site() == 0 || first.isSuperseded()) {
            throw new CommandException(cluster.folder().path() + " is not a standby's folder");
        }
        if (follows(first)) {
            Refusals refusals = new Refusals(true, CATCHING_UP);
            if (settle().whyNotReady().isEmpty()) {
                refusals.onStandbyReady();
            }
            requireKey();
            Optional<String> failure = handOver(force, refusals);
            if (failure.isPresent() && !force) {
                throw new CommandException(
                        failure.get() + ". If it is lost, add --force, which may lose its last orders and trades");
            }
            if (failure.isPresent()) {
                require(view().obstacle());
                require(gatewayObstacle());
                insist(Kind.SEIZE, first.sites(), "the witness", view -> !follows(view));
                Progress.say("the witness now names this site; waiting for the other's lease to run out");
            }
        }
        Site.await(
                "this site to take over",
                timeout,
                () -> Site.unless(view().hasLeader() && isEveryGroupLed(), "funds has no leader yet"));
        Venue promoted =
                venue(told -> told.sites().live() >= cluster.folder().file().site());
        remark(
                wasForced(promoted)
                        ? "promote the standby site by force, as history "
                                + promoted.listing().history()
                        : "promote the standby site in a planned switch");
        return promoted;
    }

    /** For a venue that has just been promoted. Only a forced promotion begins a history. */
    public static boolean wasForced(Venue promoted) {
        return promoted.listing().historyAt(promoted.sites().sinceMicros())
                != promoted.listing().history();
    }

    /** Returns why the live site cannot hand over, if only force can take the venue from it. */
    private Optional<String> handOver(boolean force, Refusals refusals) {
        SitesView last = insist(
                new SiteRequest(Kind.HAND_OVER, view().sites()),
                refusals,
                "the live site to hand over",
                view -> !follows(view)
                        || refusals.cannotDrain()
                        || (!view.best().hearsOtherSite() && view.best().lagNanos() > SILENCE.toNanos()),
                view -> {
                    String why = force ? view.obstacle() : view.whyNotReady();
                    return why.isEmpty() ? gatewayObstacle() : why;
                });
        return follows(last)
                ? Optional.of(refusals.cannotDrain() ? SiteStatus.UNDRAINED : "the live site cannot be reached")
                : Optional.empty();
    }

    private boolean isEveryGroupLed() {
        List<String> members = cluster.folder().members(Role.FUNDS).stream()
                .map(ProcessSpec::name)
                .toList();
        return cluster.status(members).stream().filter(ProcessState::isLeader).count()
                >= members.size() / ClusterSpec.MEMBERS;
    }

    private String gatewayObstacle() {
        List<String> gateways = cluster.folder().members(Role.GATEWAY).stream()
                .map(ProcessSpec::name)
                .toList();
        return cluster.status(gateways).stream().anyMatch(state -> state.status() != null) ? "" : SiteStatus.NO_GATEWAY;
    }

    /** The members act on the cluster's secret alone. A site that has stopped cannot say which keys hold. */
    private void requireKey() {
        SitesView now = view();
        if (!now.hasLeader() && !now.obstacle().isEmpty()) {
            return;
        }
        Credential own = cluster.folder().operator();
        Key key = venue(_ -> true).key(own.id());
        if (key == null || !key.matches(own.secret()) || !key.isVenues()) {
            throw new CommandException(
                    "the key " + own.id() + " is revoked, or may not operate the venue, so nothing was done."
                            + " Put one that may in " + cluster.folder().path().resolve("credentials/operator.toml"));
        }
    }

    private Venue venue(Predicate<Venue> isRecent) {
        try (Site site = new Site(cluster, timeout)) {
            site.await(
                    "the venue",
                    () -> Site.unless(isRecent.test(site.survey().wiring().venue()), "funds has not told it"));
            return site.survey().wiring().venue();
        }
    }

    private static boolean follows(SitesView view) {
        return view.isStandby() && !view.isBeingPromoted();
    }

    private static void require(String obstacle) {
        if (!obstacle.isEmpty()) {
            throw new CommandException("the standby cannot be promoted: " + obstacle);
        }
    }

    private Sites liveSites() {
        SitesView view = view();
        if (view.isStandby() || view.isSuperseded()) {
            throw new CommandException(
                    (view.isStandby() ? "this is a standby's folder" : "the venue has moved to its other site")
                            + "; give --dir the live site's");
        }
        return view.sites();
    }

    private SitesView insist(Kind kind, Sites pair, String goal, Predicate<SitesView> isDone) {
        return insist(
                new SiteRequest(kind, pair), new Refusals(kind == Kind.SEIZE, CATCHING_UP), goal, isDone, _ -> "");
    }

    /** Asks until it has been done, since the member that was asked may lose the lead first. It asks nothing while there is an obstacle. */
    private SitesView insist(
            SiteRequest request,
            Refusals refusals,
            String goal,
            Predicate<SitesView> isDone,
            Function<SitesView, String> obstacle) {
        Site.await(goal, timeout, () -> {
            SitesView now = view();
            if (isDone.test(now)) {
                return Optional.empty();
            }
            String why = obstacle.apply(now);
            List<String> answers = why.isEmpty() ? cluster.changeSites(request) : List.of(why);
            refusals.judge(answers, System.nanoTime())
                    .filter(_ -> !isDone.test(view()))
                    .ifPresent(failure -> {
                        throw new CommandException(failure);
                    });
            return Optional.of("funds has not logged it, but still may");
        });
        return view();
    }

    /** The action stands, whether or not it can be recorded. */
    private void remark(String text) {
        try {
            var _ = Site.withClient(cluster.folder(), client -> client.operate(new Remark(text)));
        } catch (ClientException e) {
            Progress.say("it is done, but kestrel operations may not list it: " + e.getMessage());
        }
    }
}
