package kestrel.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DrillMark;
import kestrel.cluster.RestoredArchiveDisk;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Disk;

/**
 * A process's slow errands in the archive, on a thread of their own. It copies what a restored venue inherits and, where the process
 * holds settlement, takes the backups that are due. Nothing waits for it, and what fails is tried again.
 */
public final class ArchiveMaintenance {
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterFolder folder;
    private final String process;
    private final Supplier<Vitals> vitals;
    private final Consumer<String> notes;
    private final Duration interval;
    private final Duration pause;
    /** When the archive's latest backup was begun. The epoch while none is known, so that it shows as overdue. */
    private volatile Instant backedUp = Instant.EPOCH;

    private String problem = "";

    /** @param vitals blocks for the process's own */
    public ArchiveMaintenance(ClusterFolder folder, String process, Supplier<Vitals> vitals, Consumer<String> notes) {
        this.folder = folder;
        this.process = process;
        this.vitals = vitals;
        this.notes = notes;
        interval = Duration.ofMillis(folder.file().tuning().get(Setting.BACKUP_INTERVAL_MS));
        pause = interval.isZero() ? LONGEST_PAUSE : Collections.min(List.of(LONGEST_PAUSE, interval.dividedBy(4)));
    }

    public void start() {
        Thread.ofPlatform().name("caretaker").daemon().start(() -> {
            attempt(this::inherit);
            // These first looks together take no longer than a later pause.
            for (Duration wait = ErrandPauses.SHORTEST;
                    wait.multipliedBy(2).compareTo(pause) < 0;
                    wait = wait.multipliedBy(2)) {
                sleepAtLeast(wait);
                attempt(this::backUpNewStandby);
            }
            ErrandPauses pauses = new ErrandPauses(pause);
            while (true) {
                sleepAtLeast(pauses.after(problem.isEmpty()));
                attempt(() -> {
                    inherit();
                    backUpIfDue();
                });
            }
        });
    }

    public Vitals addTo(Vitals out) {
        if (holds(out, ServiceNames.SETTLEMENT)) {
            out.add(Vital.BACKUP_AGE_SECONDS, ChronoUnit.MICROS.between(backedUp, Instant.now()));
            out.add(Vital.BACKUP_INTERVAL_SECONDS, interval.toNanos() / 1000);
        }
        return out;
    }

    /** Whether the archive is known to need no old one for its ledger. It blocks. */
    public boolean hasCopiedLedger() {
        try {
            return !(new ArchivePlace(folder).open() instanceof RestoredArchiveDisk restored
                    && restored.pendingFolders().contains(ArchivePlace.LEDGER));
        } catch (RuntimeException _) {
            return false;
        }
    }

    private void attempt(Runnable errand) {
        try {
            errand.run();
            problem = "";
        } catch (RuntimeException e) {
            if (problem.isEmpty()) {
                problem = String.valueOf(e.getMessage());
                notes.accept("cannot take a backup, or copy an old archive, and will try again: " + problem);
            }
        }
    }

    private void inherit() {
        DrillMark.keepInArchive(folder);
        ArchivePlace place = new ArchivePlace(folder);
        if (place.openAsOwner() instanceof RestoredArchiveDisk restored) {
            for (String pending : restored.pendingFolders()) {
                String service =
                        RestoredArchiveDisk.logOf(pending).replace(ArchivePlace.LEDGER, ServiceNames.SETTLEMENT);
                if (holds(vitals.get(), service) && place.isUsedBy(process) && restored.copyRest(pending, process)) {
                    notes.accept("has copied " + pending + " from the old archive");
                }
            }
        }
    }

    /** Twins that share an archive take turns by chance. */
    private static void sleepAtLeast(Duration least) {
        LockSupport.parkNanos(least.toNanos() + ThreadLocalRandom.current().nextLong(least.toNanos()));
    }

    /** A standby holds all of the venue's money from its start, and may be promoted at once. */
    private void backUpNewStandby() {
        if (looksAfterBackups()
                && backedUp.equals(Instant.EPOCH)
                && folder.file().site() > 0) {
            backUp();
        }
    }

    private void backUpIfDue() {
        if (looksAfterBackups() && Instant.now().isAfter(dueAt())) {
            backUp();
        }
    }

    /** Whether this process is to take them. If it holds settlement, this also looks for the latest. */
    private boolean looksAfterBackups() {
        if (!holds(vitals.get(), ServiceNames.SETTLEMENT)) {
            return false;
        }
        // One that a wrong clock has dated far ahead must not put off the next.
        backedUp = new BackupShelf(new ArchivePlace(folder).openAsOwner())
                .lastBegun(Instant.now().plus(interval))
                .orElse(Instant.EPOCH);
        return !interval.isZero();
    }

    private Instant dueAt() {
        boolean isFirstSite = folder.file().site() == 0;
        if (isFirstSite && mayYetBeMounted()) {
            return Instant.MAX;
        }
        // A test cluster's first backup waits an interval, so that none falls into a short benchmark.
        if (isFirstSite && folder.file().test() && backedUp.equals(Instant.EPOCH)) {
            return wantedSince(folder.path()).plus(interval);
        }
        return backedUp.plus(interval);
    }

    /** Since when the archive could have had a first backup. It is a file's date, so that a restart does not begin the wait anew. */
    static Instant wantedSince(Path cluster) {
        Path mark = cluster.resolve("run").resolve("first-backup-wanted");
        try {
            Files.newOutputStream(mark, StandardOpenOption.CREATE, StandardOpenOption.APPEND)
                    .close();
            return Files.getLastModifiedTime(mark).toInstant();
        } catch (IOException e) {
            throw CommandException.cannot("write", mark, e);
        }
    }

    /** Storage may be mounted as late as the first trade, and would hide what was written before. */
    private boolean mayYetBeMounted() {
        Disk archive = new ArchivePlace(folder).openAsOwner();
        return archive.canChangeFiles()
                && !archive.isMounted()
                && vitals.get().get(Vital.SERVICE_TRADES_TOTAL, ServiceNames.SETTLEMENT) == 0;
    }

    private void backUp() {
        Instant begun = Instant.now();
        try (Cluster cluster = new Cluster(ClusterFolder.open(folder.path()));
                Site site = new Site(cluster, STEP_TIMEOUT)) {
            notes.accept(
                    "has taken a backup, up to " + ArchivedBackups.take(site).time());
            backedUp = begun;
        }
    }

    private static boolean holds(Vitals vitals, String service) {
        return vitals.all(Vital.SERVICE_LIVE).stream()
                .anyMatch(copy -> copy.label().equals(service));
    }
}
