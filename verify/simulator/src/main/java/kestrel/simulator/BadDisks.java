package kestrel.simulator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.pipeline.Store;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/**
 * The simulator's faults that destroy data which a disk had safely stored: damaged files, and disks that come back old
 * or empty.
 */
final class BadDisks {
    private record Backup(SimDisk.Image image, boolean foreign) {}

    private final World world;
    private final Cluster cluster;
    private final Redundancy redundancy;
    private final boolean beyondRepair;
    private final RandomGenerator random;
    private final FileDamager vandal;
    private final Map<Machine, Backup> backups = new HashMap<>();

    BadDisks(World world, Cluster cluster, Redundancy redundancy, boolean beyondRepair) {
        this.world = world;
        this.cluster = cluster;
        this.redundancy = redundancy;
        this.beyondRepair = beyondRepair;
        random = world.newRandom();
        vandal = new FileDamager(random);
        cluster.machines.forEach(this::backUp);
    }

    void backUp(Machine machine) {
        backups.put(machine, new Backup(machine.host.disk().image(), machine.holdsForeignData()));
    }

    /**
     * Returns false if the machine could not be spared. Beyond repair, any can, but funds members only lose whole
     * disks: no design can tell that a commit once existed if both of its copies are silently rolled back.
     */
    boolean strike(Fault wanted, Machine machine, Duration outage) {
        if (machine.isGateway()) {
            return false;
        }
        if (!redundancy.canSpare(machine)) {
            if (!beyondRepair) {
                return false;
            }
            cluster.markBeyondRepair();
        }
        redundancy.spoiled(machine);
        switch (beyondRepair && machine.isFunds() ? Fault.EMPTY_DISK : wanted) {
            case DAMAGED_TAIL -> damage(machine, outage, vandal::damageTail);
            case DAMAGED_LOG -> damage(machine, outage, vandal::damageLog);
            case DAMAGED_SNAPSHOT -> damage(machine, outage, vandal::damageSnapshots);
            case OLD_DISK -> restore(machine, outage, Objects.requireNonNull(backups.get(machine)));
            case EMPTY_DISK -> swap(machine, outage, "an empty disk").wipe();
            case FOREIGN_DISK -> plantForeignLogs(machine, outage);
            case FAILED_READS -> failReads(machine, outage);
            case DELETED_FILE ->
                damage(machine, outage, disk -> {
                    List<String> paths = vandal.deleteFiles(disk);
                    machine.expectMissing(paths);
                    return "deleted " + paths;
                });
            default -> throw new IllegalArgumentException(wanted + " spoils no disk");
        }
        return true;
    }

    private void damage(Machine machine, Duration outage, Function<SimDisk, String> harm) {
        if (random.nextInt(3) > 0) {
            machine.stop(random.nextBoolean(), outage);
        }
        machine.expectDamage();
        world.note(machine.name(), "* damage: " + harm.apply(machine.host.disk()));
    }

    /** Half of the time they meet a start, which reads the most. */
    private void failReads(Machine machine, Duration duration) {
        SimDisk disk = machine.host.disk();
        if (random.nextBoolean()) {
            machine.stop(random.nextBoolean(), duration.dividedBy(4));
        }
        int oneIn = Dice.pick(random, List.of(3, 20, 100));
        world.note(machine.name(), "* one read in " + oneIn + " fails for " + duration.toMillis() + " ms");
        machine.expectDamage();
        disk.failReads(1.0 / oneIn);
        world.after(duration.toNanos(), () -> {
            disk.failReads(0);
            redundancy.spoiled(machine);
        });
    }

    private void restore(Machine machine, Duration outage, Backup backup) {
        swap(machine, outage, "an old disk").restore(backup.image());
        machine.holdsForeignData(backup.foreign());
    }

    private SimDisk swap(Machine machine, Duration outage, String what) {
        machine.stop(true, outage);
        machine.holdsForeignData(false);
        world.note(machine.name(), "* gets " + what);
        return machine.host.disk();
    }

    private void plantForeignLogs(Machine machine, Duration outage) {
        SimDisk disk = swap(machine, outage, "another cluster's disk");
        List<String> services = disk.list("log");
        disk.wipe();
        disk.disarm();
        disk.capacity(Long.MAX_VALUE);
        for (String service : services) {
            Folder folder = new Folder(
                    disk, Store.logPath(service), cluster.blueprint.spec().id() + 1);
            Log.create(folder, 1, new Encoder().text("another history"));
        }
        machine.holdsForeignData(!services.isEmpty());
    }
}
