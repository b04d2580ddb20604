package kestrel.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ProcessState;
import kestrel.cluster.ThisMachine;
import kestrel.cluster.legacy.OneStopUpgrade;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.QuorumView;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.replication.site.SiteStatus;

/**
 * Decides whether one process can stop now without an order being refused or a partition losing its majority, and whether
 * the other copies could do without its disk. A yes comes with a {@link StopPermit}.
 */
public final class Readiness {
    /** A twin that is further behind would keep clients waiting once it is alone. */
    private static final long LAG_MICROS = 500_000;

    private final Site site;
    private final ClusterSurvey survey;
    private final Map<String, QuorumView> outlooks = new TreeMap<>();
    private final UnloggedPermits unlogged;

    private Readiness(Site site, UnloggedPermits unlogged) {
        this.site = site;
        this.unlogged = unlogged;
        survey = site.survey();
        for (String member : processes(Role.FUNDS)) {
            site.remote
                    .call(member, MessageType.QUORUM_VIEW, new Encoder(), QuorumView::read)
                    .ifPresent(outlook -> outlooks.put(member, outlook));
        }
    }

    /** Fails, with the reason, if the site's time runs out first. */
    public static void await(Site site, String name) {
        await(site, name, false);
    }

    /** The same, for a process that is dismissed at once, and so needs no lease if it is silent. */
    static void awaitRemoval(Site site, String name) {
        await(site, name, true);
    }

    private static void await(Site site, String name, boolean stopsAtOnce) {
        ProcessSpec process = site.process(name);
        Predicate<ReplicaIntegrity> enough = enoughToLose(site, process);
        UnloggedPermits unlogged = begin(site);
        site.await("the others to cover for " + name, () -> {
            Readiness now = new Readiness(site, unlogged);
            return now.obstacle(process)
                    .or(() -> now.dataObstacle(process, enough))
                    .or(() -> now.leaseObstacle(process, stopsAtOnce));
        });
    }

    /** A gateway whose link has yet to open would pass for one that holds no lease. */
    private static UnloggedPermits begin(Site site) {
        OneStopUpgrade.requireStopped(site.folder);
        site.remote.reach(process -> process.role() == Role.GATEWAY);
        return new UnloggedPermits(site);
    }

    /** No part of a bucket goes with a process. But its host's folder may have what has yet to be moved there, unknown to any process. */
    private static Predicate<ReplicaIntegrity> enoughToLose(Site site, ProcessSpec process) {
        ArchivePlace place = new ArchivePlace(site.folder);
        if (place.bucket().isEmpty()) {
            return ReplicaIntegrity::isVerified;
        }
        return ThisMachine.hosts(process) && !place.hasSegmentsInFolder()
                ? ReplicaIntegrity::hasLog
                : ReplicaIntegrity.VERIFIED::equals;
    }

    /**
     * As {@link #await}, for processes that keep their disks and archives. Returns those that can stop, once any can. One that does not serve
     * may be what the others wait for, and a restart may be what brings an archive back.
     */
    static List<String> awaitRestart(Site site, List<String> names) {
        List<String> ready = new ArrayList<>();
        UnloggedPermits unlogged = begin(site);
        site.await("the others to cover for " + names.getFirst(), () -> {
            Readiness now = new Readiness(site, unlogged);
            List<String> obstacles = new ArrayList<>();
            for (String name : names) {
                now.restartObstacle(site.folder.member(name)).ifPresentOrElse(obstacles::add, () -> ready.add(name));
            }
            return ready.isEmpty() ? Optional.of(obstacles.getFirst()) : Optional.empty();
        });
        return ready;
    }

    private Optional<String> restartObstacle(ProcessSpec process) {
        return obstacle(process)
                .or(() -> isLive(List.of(process.name()))
                        ? dataObstacle(process, ReplicaIntegrity::hasLog)
                        : Optional.empty())
                .or(() -> leaseObstacle(process, true));
    }

    private boolean serves(ProcessSpec process) {
        if (process.role() == Role.GATEWAY) {
            return isLive(List.of(process.name()));
        }
        return votes(process)
                || Site.status(survey, process.name()).stream()
                        .anyMatch(status ->
                                status.live() || status.services().stream().anyMatch(ServiceStatus::live));
    }

    /** No funds member is live during an election, however long that takes, but the quorum still needs this one. */
    private boolean votes(ProcessSpec process) {
        QuorumView own = outlooks.get(process.name());
        return own != null
                && own.recovered()
                && survey.wiring().spec().members(process.partition()).stream()
                        .map(outlooks::get)
                        .noneMatch(outlook -> outlook != null && outlook.hasMarkedOut(process.name()));
    }

    /** A process that serves nobody is no cover, and needs none. But it may come to be one, so it takes a lease too. */
    private Optional<String> leaseObstacle(ProcessSpec process, boolean stopsAtOnce) {
        String name = process.name();
        if (process.role() == Role.GATEWAY
                ? statusNow(name).isEmpty()
                : Site.status(survey, name).isEmpty()) {
            return Site.unless(
                    !isHeardByFunds(name) && (stopsAtOnce || site.cluster.seemsDown(process)),
                    name + " does not answer, but may still run; ask on its own host, and kill it if it hangs");
        }
        StopPermit permit = new StopPermit(site, survey);
        if (!serves(process)) {
            var _ = permit.obstacle(name, List.of());
            return unlogged.obstacle(name, List.of());
        }
        List<String> covers = covers(process, permit);
        return survey.isOfStandby()
                ? unlogged.obstacle(name, covers)
                : unlogged.rivalAmong(covers)
                        .or(() -> permit.obstacle(name, covers))
                        .or(() -> maintenanceObstacle(process));
    }

    private boolean isHeardByFunds(String name) {
        return outlooks.values().stream().anyMatch(outlook -> outlook.linked().contains(name));
    }

    /** Those that must not stop while this process does. */
    private List<String> covers(ProcessSpec process, StopPermit permit) {
        String name = process.name();
        if (process.role() == Role.GATEWAY) {
            List<String> others = otherGateways(name);
            return others.stream()
                    .filter(other -> !permit.isLeased(other) && !unlogged.isLeased(other) && isLive(List.of(other)))
                    .findFirst()
                    .map(List::of)
                    .orElse(others);
        }
        return Stream.concat(survey.holders().values().stream(), relayGroups())
                .filter(holders -> holders.contains(name))
                .flatMap(List::stream)
                .filter(other -> !other.equals(name))
                .distinct()
                .toList();
    }

    /** Relays cover for each other. And the links that a relay's stop breaks may be those of a shard's only running twin. */
    private Stream<List<String>> relayGroups() {
        List<String> relays = Relays.of(survey.wiring().spec());
        Predicate<String> answers = survey.processes()::containsKey;
        return Stream.concat(
                Stream.of(relays),
                relays.stream()
                        .filter(answers)
                        .flatMap(relay -> processes(Role.MATCHING).stream()
                                .filter(answers)
                                .map(matching -> List.of(relay, matching))));
    }

    private Optional<String> maintenanceObstacle(ProcessSpec process) {
        return Site.unless(
                process.role() != Role.FUNDS
                        || survey.wiring().spec().members(process.partition()).stream()
                                .map(outlooks::get)
                                .anyMatch(outlook -> outlook != null
                                        && outlook.inMaintenance().equals(process.name())),
                "it has yet to tell a leader that it is in maintenance");
    }

    /** As the funds log has them, since this host's cluster file may lack some. */
    private List<String> processes(Role role) {
        return survey.wiring().spec().processes().stream()
                .filter(process -> process.role() == role)
                .map(ProcessSpec::name)
                .toList();
    }

    private List<String> otherGateways(String name) {
        return processes(Role.GATEWAY).stream()
                .filter(other -> !other.equals(name))
                .toList();
    }

    /** Both other members must be whole, or one other twin. A retired twin's files count until then too. */
    private Optional<String> dataObstacle(ProcessSpec process, Predicate<ReplicaIntegrity> enough) {
        if (process.role() == Role.FUNDS) {
            String service = ServiceNames.funds(process.partition());
            return flaws(service, process.name(), enough).stream().findFirst();
        }
        if (process.role() == Role.GATEWAY) {
            return Optional.empty();
        }
        Wiring wiring = survey.wiring();
        for (int index = 0; index <= wiring.venue().placement().settlementIndex(); index++) {
            String service = wiring.service(index);
            List<String> twins = wiring.twins(index);
            boolean placed = twins.contains(process.name());
            List<String> flaws = flaws(service, process.name(), enough);
            if (flaws.size() == twins.size() - (placed ? 1 : 0) && (placed || mayHold(process.name(), service))) {
                return Optional.of(flaws.isEmpty() ? service + " has no other twin" : flaws.getFirst());
            }
        }
        return Optional.empty();
    }

    /** A sentence for each copy that is not whole, but for that of one process. */
    private List<String> flaws(String service, String leaver, Predicate<ReplicaIntegrity> enough) {
        List<String> flaws = new ArrayList<>();
        for (String holder : survey.holders().getOrDefault(service, List.of())) {
            Optional<ServiceStatus> copy = Site.status(survey, holder).flatMap(status -> status.service(service));
            if (!holder.equals(leaver)
                    && copy.filter(status -> status.live() && enough.test(status.integrity()))
                            .isEmpty()) {
                flaws.add(service + " on " + holder + " "
                        + copy.filter(ServiceStatus::live)
                                .map(status -> status.integrity().describe(service))
                                .orElse("is not live"));
            }
        }
        return flaws;
    }

    /** One that does not answer may. */
    private boolean mayHold(String process, String service) {
        return site.remote
                .call(
                        process,
                        MessageType.ASK_START,
                        new Encoder().text(service).varint(0),
                        Decoder::hasRemaining)
                .orElse(true);
    }

    private Optional<String> obstacle(ProcessSpec process) {
        return switch (process.role()) {
            case GATEWAY -> gatewayObstacle(process.name());
            case FUNDS -> memberObstacle(process).or(() -> witnessObstacle(process));
            case MATCHING, SETTLEMENT, SPARE ->
                IntStream.rangeClosed(0, survey.wiring().venue().placement().settlementIndex())
                        .mapToObj(index -> twinObstacle(process.name(), index))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .or(() -> relayObstacle(process.name()));
        };
    }

    /** A standby's member that has restarted renews no lease until it has read the witness, and the live site needs two that do. */
    private Optional<String> witnessObstacle(ProcessSpec member) {
        if (!survey.isOfStandby()) {
            return Optional.empty();
        }
        return survey.wiring().spec().members(0).stream()
                                .filter(other -> !other.equals(member.name()))
                                .anyMatch(this::lacksWitness)
                        && lacksWitness(member.name())
                ? Optional.of("the standby cannot read the witness, so its restart could stop the live site")
                : Optional.empty();
    }

    private boolean lacksWitness(String member) {
        return site.remote
                .call(member, MessageType.ASK_SITES, new Encoder(), SiteStatus::read)
                .filter(status ->
                        status.sites().isBound() && !status.witnessTrouble().isEmpty())
                .isPresent();
    }

    /** The links of both twins of a shard would break together if they both went through this relay. */
    private Optional<String> relayObstacle(String name) {
        List<String> relays = Relays.of(survey.wiring().spec());
        if (!relays.contains(name) || !survey.processes().containsKey(name)) {
            return Optional.empty();
        }
        for (String other : relays) {
            long upMicros = site.remote
                    .call(other, MessageType.VITALS, new Encoder(), Vitals::read)
                    .map(vitals -> vitals.sum(Vital.UPTIME_SECONDS))
                    .orElse(0L);
            if (!other.equals(name) && upMicros < Relays.RETURN_NANOS / 1000) {
                return Optional.of("links have yet to return to the relay " + other);
            }
        }
        return Optional.empty();
    }

    /** The only gateway has nobody to wait for. Its clients wait, and resend. */
    private Optional<String> gatewayObstacle(String name) {
        List<String> others = otherGateways(name);
        return Site.unless(others.isEmpty() || !isLive(List.of(name)) || isLive(others), "no other gateway is live");
    }

    private boolean isLive(List<String> anyOf) {
        return anyOf.stream().flatMap(name -> statusNow(name).stream()).anyMatch(ProcessState::isLive);
    }

    private Optional<ProcessStatus> statusNow(String name) {
        return site.remote.call(name, MessageType.STATUS, new Encoder(), ProcessStatus::read);
    }

    private Optional<String> memberObstacle(ProcessSpec member) {
        if (survey.copies(ServiceNames.funds(member.partition())).stream()
                .noneMatch(copy ->
                        copy.process().equals(member.name()) && copy.status().live())) {
            return Optional.empty();
        }
        List<String> members = survey.wiring().spec().members(member.partition());
        for (String other : members) {
            if (!outlooks.containsKey(other)
                    || Site.status(survey, other).filter(ProcessStatus::live).isEmpty()) {
                return Optional.of(other + " is not live");
            }
        }
        for (String other : members) {
            QuorumView outlook = Objects.requireNonNull(outlooks.get(other));
            if (!outlook.uncounted().isEmpty() && !outlook.uncounted().equals(member.name())) {
                return Optional.of(outlook.uncounted() + " is marked out");
            }
            QuorumView own = outlooks.getOrDefault(member.name(), outlook);
            if (!liveServices(outlook).containsAll(liveServices(own))) {
                return Optional.of(other + " has not heard from every shard");
            }
        }
        boolean leads =
                Site.status(survey, member.name()).filter(ProcessStatus::leader).isPresent();
        return Site.unless(
                !leads || members.stream().anyMatch(other -> !other.equals(member.name()) && isWarm(other)),
                "both members that could take the lead from " + member.name() + " are still warming up");
    }

    private boolean isWarm(String process) {
        return Site.status(survey, process)
                .filter(status -> status.warming() == Warming.NO)
                .isPresent();
    }

    private static Set<Integer> liveServices(QuorumView outlook) {
        return outlook.processes().values().stream()
                .flatMap(health -> health.liveServices().stream())
                .collect(Collectors.toSet());
    }

    private Optional<String> twinObstacle(String name, int index) {
        String service = survey.wiring().service(index);
        List<ClusterSurvey.Copy> live = survey.copies(service).stream()
                .filter(copy -> copy.status().live())
                .toList();
        return live.stream()
                .filter(own ->
                        own.process().equals(name) && live.stream().noneMatch(other -> covers(other, own, index)))
                .findFirst()
                .map(_ -> service + " has no other twin that is live and caught up");
    }

    private boolean covers(ClusterSurvey.Copy other, ClusterSurvey.Copy own, int index) {
        return !other.equals(own)
                && Stamp.micros(own.status().watermark())
                                - Stamp.micros(other.status().watermark())
                        < LAG_MICROS
                && outlooks.values().stream()
                        .map(outlook -> Optional.ofNullable(outlook.processes().get(other.process())))
                        .allMatch(health -> health.filter(
                                        heard -> heard.liveServices().contains(index))
                                .isPresent());
    }
}
