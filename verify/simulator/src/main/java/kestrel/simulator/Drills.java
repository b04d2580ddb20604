package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.log.Snapshots;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Words;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/**
 * Plays a {@link Drill}: a scripted series of faults on a healthy simulated cluster, too exact for random faults to
 * hit. Random faults ask {@link Redundancy} which replica can be spared. A drill trusts the product's own report that a
 * replica is verified, and so tests that report.
 */
final class Drills {
    private static final Duration BLINK = Duration.ofMillis(20);
    private static final Duration LAG = Duration.ofSeconds(6);
    private static final Duration SLOW_SYNC = Duration.ofMillis(200);
    private static final int MOST_LAGS = 8;
    private static final int MOST_TORN_BYTES = 300;

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Evidence evidence;
    private final List<Trader> traders;
    private final BiConsumer<String, BooleanSupplier> await;
    private final RandomGenerator random;

    Drills(
            long seed,
            World world,
            Scenario scenario,
            Cluster cluster,
            Evidence evidence,
            List<Trader> traders,
            BiConsumer<String, BooleanSupplier> await) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.evidence = evidence;
        this.traders = traders;
        this.await = await;
        random = new SplittableRandom(seed ^ 0xD211).split();
    }

    void play(Drill drill) {
        world.note("drill", "* " + Words.of(drill));
        switch (drill) {
            case TIMERS -> new TimerDrill(world, cluster, evidence, await, random).play(traders);
            case TORN_TAILS -> tearTails(derivedService());
            case SAME_DAMAGE -> damageAlike(derivedService());
            case DISKS_IN_TURN ->
                replaceInTurn(Dice.pick(random, cluster.copies()).service(), false);
            case LOST_FILE -> replaceInTurn(ServiceNames.shard(random.nextInt(scenario.shards())), true);
            case SETTLEMENT_IN_TURN -> replaceSettlement();
            case ARCHIVE_AWAY -> unmountArchives();
            case FULL_BUDGET -> fillBudget();
            case CUT_CONSUMER -> cutConsumer();
            case REPLACED_MEMBER -> new MemberDrill(world, cluster, await, random).play(scenario);
            case SAME_ADDRESS -> new SameAddressDrill(world, cluster, await, random).play();
        }
    }

    private void tearTails(String service) {
        if (random.nextBoolean()) {
            traders.forEach(trader -> trader.trade(false));
            world.runFor(scenario.time(Setting.SNAPSHOT_INTERVAL_MS).multipliedBy(6));
        }
        int torn = random.nextInt(1, MOST_TORN_BYTES);
        for (Files files : stopTwins(service)) {
            long from = Math.max(files.status.start(), files.status.settled() - torn);
            Long segment = files.segments.starts().floor(from);
            files.disk.cut(files.path(from), files.offset(from));
            files.segments.starts().tailSet(segment, false).forEach(later -> files.disk.cut(files.path(later), 0));
        }
        traders.forEach(trader -> trader.trade(true));
    }

    private void damageAlike(String service) {
        // Or the damage would soon be trimmed away.
        stopConsumers(service);
        List<Files> twins = stopTwins(service);
        long from = 0;
        long to = Long.MAX_VALUE;
        for (Files files : twins) {
            List<Snapshots.Kept> kept = files.status.snapshots();
            if (kept.isEmpty()) {
                return;
            }
            from = Math.max(
                    from,
                    Math.max(
                            files.status.start(),
                            kept.getFirst().header().output().position()));
            to = Math.min(to, kept.getLast().header().output().position());
        }
        if (from < to) {
            long position = random.nextLong(from, to);
            for (Files files : twins) {
                files.disk.flipBit(files.path(position), files.offset(position), 0);
                files.disk.delete("marks/" + service + "/tail");
            }
        }
    }

    private void replaceInTurn(String service, boolean firstLosesAFile) {
        List<Machine> holders = cluster.holders(service);
        stopConsumers(service);
        for (Machine machine : holders) {
            await.accept("the others to be whole without " + machine, () -> {
                requireTrueDiskUse();
                return cluster.copies().stream()
                        .filter(copy -> copy.machine().equals(machine))
                        .allMatch(this::hasVerifiedOthers);
            });
            machine.stop(true, BLINK);
            SimDisk disk = machine.host.disk();
            if (firstLosesAFile && machine.equals(holders.getFirst())) {
                world.note(machine.name(), "* loses the oldest file of " + service);
                disk.files(Store.logPath(service)).stream()
                        .filter(path -> path.endsWith(".segment"))
                        .findFirst()
                        .ifPresent(disk::delete);
            } else {
                world.note(machine.name(), "* gets empty disks");
                disk.wipe();
                cluster.archiveOf(machine).ifPresent(SimDisk::wipe);
            }
        }
    }

    private void replaceSettlement() {
        awaitArchiving();
        List<Machine> twins = cluster.holders(ServiceNames.SETTLEMENT);
        Machine lost = twins.getFirst();
        Machine stayer = twins.getLast();
        cluster.archives().forEach(archive -> archive.syncTakesUpTo(SLOW_SYNC));
        lost.stop(true, LAG);
        lost.host.disk().wipe();
        cluster.archiveOf(lost).ifPresent(SimDisk::wipe);
        await.accept(
                "a new twin to have the log",
                () -> copiesOf(ServiceNames.SETTLEMENT).stream()
                        .allMatch(copy -> copy.status()
                                .filter(status -> status.integrity().hasLog())
                                .isPresent()));
        stayer.stop(true, LAG);
        world.runFor(LAG);
        cluster.archives().forEach(archive -> archive.syncTakesUpTo(Storm.USUAL_SYNC));
    }

    private void awaitArchiving() {
        long enough = 3 * scenario.tuning().get(Setting.SEGMENT_BYTES);
        await.accept(
                "both twins to have archived",
                () -> copiesOf(ServiceNames.SETTLEMENT).stream()
                        .allMatch(copy -> copy.status()
                                .filter(status -> status.whole() && status.start() > enough)
                                .isPresent()));
    }

    private void unmountArchives() {
        awaitArchiving();
        Map<SimDisk, SimDisk.Image> storage = new LinkedHashMap<>();
        for (Machine twin : cluster.holders(ServiceNames.SETTLEMENT)) {
            SimDisk archive = cluster.archiveOf(twin).orElse(cluster.archives().getFirst());
            if (storage.putIfAbsent(archive, archive.image()) == null) {
                cluster.machines.forEach(machine -> machine.stop(false, BLINK));
                archive.wipe();
            }
            world.runFor(LAG.dividedBy(2));
        }
        cluster.machines.forEach(machine -> machine.stop(false, BLINK));
        storage.forEach(SimDisk::restore);
    }

    private void fillBudget() {
        List<Machine> consumers = cluster.holders(ServiceNames.TRANSFERS);
        for (int lags = 0; lags < MOST_LAGS && !isAnyDiskShort(); lags++) {
            consumers.forEach(consumer -> consumer.stop(false, LAG));
            world.runFor(LAG.minus(BLINK));
        }
        await.accept("the disks to have room again", () -> cluster.isLive() && !isAnyDiskShort());
    }

    private boolean isAnyDiskShort() {
        return cluster.machines.stream().anyMatch(machine -> machine.vital(Vital.DISK_SHORT) > 0);
    }

    private void cutConsumer() {
        String service = ServiceNames.funds(0);
        Machine cut = Dice.pick(random, cluster.holders(service));
        Machine consumer = Dice.pick(random, cluster.holders(ServiceNames.shard(0)));
        world.network().cutBothWays(cut.host, consumer.host);
        long passed = cluster.logs.end(service) + scenario.tuning().get(Setting.FUNDS_SEGMENT_BYTES);
        await.accept(
                cut + " to trim although it is cut from " + consumer,
                () -> new ServiceReplica(service, cut)
                        .status()
                        .filter(status -> status.start() >= passed)
                        .isPresent());
        world.network().healAll();
    }

    /** A stopped twin's files, and what it last said of them. */
    private record Files(SimDisk disk, Segments segments, ServiceStatus status) {
        String path(long position) {
            return segments.path(Objects.requireNonNull(segments.starts().floor(position)));
        }

        int offset(long position) {
            return (int) (Segments.HEADER_BYTES
                    + position
                    - Objects.requireNonNull(segments.starts().floor(position)));
        }
    }

    private List<Files> stopTwins(String service) {
        await.accept(
                service + " to be whole", () -> copiesOf(service).stream().allMatch(ServiceReplica::claimsVerified));
        List<Files> stopped = new ArrayList<>();
        for (ServiceReplica copy : copiesOf(service)) {
            ServiceStatus status = copy.status().orElseThrow();
            copy.machine().stop(false, BLINK);
            SimDisk disk = copy.machine().host.disk();
            Folder folder = new Folder(
                    disk, Store.logPath(service), cluster.blueprint.spec().id());
            stopped.add(new Files(disk, new Segments(folder), status));
        }
        return stopped;
    }

    private boolean hasVerifiedOthers(ServiceReplica own) {
        return copiesOf(own.service()).stream().allMatch(other -> other.equals(own) || other.claimsVerified());
    }

    /** What a process counts is held against its disk budget. Entries in memory and spares to come count too. */
    private void requireTrueDiskUse() {
        long slack = 4 * scenario.tuning().get(Setting.FUNDS_SEGMENT_BYTES);
        for (ServiceReplica copy : cluster.copies()) {
            long counted = copy.status()
                    .map(status -> status.diskBytes() - (status.end() - status.settled()))
                    .orElse(0L);
            long used = copy.machine().host.disk().usedBytes();
            if (counted > used + slack) {
                throw new Failure(copy + " counts " + counted + " bytes of a disk that holds " + used);
            }
        }
    }

    private void stopConsumers(String service) {
        List<Machine> holders = cluster.holders(service);
        consumersOf(service).stream()
                .filter(consumer -> !holders.contains(consumer))
                .forEach(consumer -> consumer.stop(false, LAG));
        world.runFor(LAG.dividedBy(2));
    }

    private List<Machine> consumersOf(String service) {
        if (service.equals(ServiceNames.SETTLEMENT)) {
            return List.of();
        }
        boolean funds = cluster.holders(service).getFirst().isFunds();
        return cluster.holders(funds ? ServiceNames.shard(0) : ServiceNames.SETTLEMENT);
    }

    private List<ServiceReplica> copiesOf(String service) {
        return cluster.copies().stream()
                .filter(copy -> copy.service().equals(service))
                .toList();
    }

    private String derivedService() {
        return cluster.wiring().service(random.nextInt(scenario.shards() + 2));
    }
}
