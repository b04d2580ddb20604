package kestrel.cli.host;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.options.SiteOptions;
import kestrel.cli.output.CsvOutput;
import kestrel.cli.output.LossRows;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.HistoryFolders;
import kestrel.cluster.Progress;
import kestrel.operations.ArchivedBackups;
import kestrel.operations.Backup;
import kestrel.operations.Losses;
import kestrel.operations.Restore;
import kestrel.operations.Salvage;
import kestrel.platform.Disk;
import kestrel.protocol.payout.PayoutWitness;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands that copy a cluster out and back in. */
public final class BackupCommands {
    private BackupCommands() {}

    @Command(
            name = "backup",
            description = "Takes a backup into the archive now, or copies the cluster with its keys to a folder.")
    public static final class Take implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(
                names = "--to",
                paramLabel = "B",
                description = "A new or empty folder, for a backup that needs no archive.")
        @Nullable
        Path to;

        /**
         * Saves copying the old ledger again; by how much was not measured. It is off since only the operator knows
         * where an earlier backup is. Use it for regular backups of a long ledger. No journal entry covers it; the
         * nearest is journal/changing-a-cluster.md.
         */
        @Option(
                names = "--reuse",
                paramLabel = "B",
                description = "An earlier backup, to share the ledger's sealed files with.")
        @Nullable
        Path earlier;

        @Override
        public void run() {
            if (to == null && earlier != null) {
                throw new CommandException("--reuse goes with --to");
            }
            options.use(site -> System.out.println(
                    (to == null ? "the archive's latest backup" : to) + " holds everything acknowledged up to "
                            + (to == null ? ArchivedBackups.take(site) : Backup.take(site, to, earlier)).time()));
        }
    }

    @Command(name = "restore", description = "Checks a backup, and makes a new cluster folder from it and the archive.")
    public static final class Rebuild implements Runnable {
        @Option(
                names = "--from",
                required = true,
                paramLabel = "B",
                description = "A backup, or an archive for its latest: its folder, or a bucket's archive.toml.")
        Path source = Path.of("");

        @Option(
                names = "--dir",
                paramLabel = "D",
                description = "A new or empty folder. Without it, the backup is only checked.")
        @Nullable
        Path dir;

        @Option(
                names = "--host",
                paramLabel = "OLD=NEW",
                description = "Puts a host's processes on another. May be repeated.")
        Map<String, String> hosts = new LinkedHashMap<>();

        @Option(names = "--base-port", paramLabel = "N", description = "Moves all ports so that this is the lowest.")
        int basePort;

        @Option(
                names = "--keep-keys",
                split = ",",
                paramLabel = "ID",
                description = "Keys that you know were not revoked after the backup. All others are revoked.")
        Set<String> keptKeys = new LinkedHashSet<>();

        @Option(
                names = "--archive",
                paramLabel = "A",
                description =
                        "An archive to replay after the backup: its folder, or a bucket's archive.toml. May be repeated. Default: where it was when the backup was taken.")
        List<Path> archives = new ArrayList<>();

        /**
         * Off, since it drops acknowledged requests. It is for an archive that is lost or must not be replayed. It has
         * no gain to measure; journal/histories.md says what the archive adds to a backup.
         */
        @Option(names = "--no-archive", description = "Restores the backup alone, and drops all that came after it.")
        boolean withoutArchive;

        @Option(
                names = "--until",
                paramLabel = "TIME",
                description = "Replays only what came before this: a time such as 2026-03-01T09:30:00Z, or a time_us.")
        @Nullable
        String until;

        /**
         * Lets a restore be rehearsed, opening included, beside the real venue. Off, since after a real restore the old cluster
         * must not pay out the same money. See journal/payout-log.md.
         */
        @Option(
                names = "--drill",
                description = "The restored venue will never stop the cluster that the backup was taken of.")
        boolean drill;

        @Override
        public void run() {
            long untilStamp = until == null ? Long.MAX_VALUE : PeriodOptions.stamp("--until", until);
            ArchivedBackups.open(source, archives, untilStamp, from -> restore(from, untilStamp));
        }

        private void restore(Path from, long untilStamp) {
            Map<String, Disk> found = findArchives(from);
            Restore restore = new Restore(from, found, untilStamp);
            if (dir == null) {
                restore.checkArchivedLedger();
            }
            if (restore.time().isAfter(restore.backupTime())) {
                Progress.say("the backup reaches " + restore.backupTime() + "; the rest is from "
                        + String.join(" and ", found.keySet()));
            } else if (!withoutArchive) {
                Progress.say(
                        "no archive that was found goes on from the backup, so all that came after it is lost; if there is one, name it with --archive");
            }
            restore.shortfalls().forEach(Progress::say);
            found.keySet().stream()
                    .map(Path::of)
                    .filter(Files::isDirectory)
                    .flatMap(archive -> HistoryFolders.after(archive).stream())
                    .filter(later -> archives.stream()
                            .noneMatch(
                                    named -> named.toAbsolutePath().normalize().equals(later)))
                    .forEach(
                            later -> Progress.say(
                                    later
                                            + " is the archive of a venue that was restored since, and is not replayed; if that venue is the one to bring back, name it with --archive"));
            if (dir != null) {
                PayoutWitness witness = restore.into(dir, hosts, basePort, keptKeys, drill, archives);
                Progress.say(advice(witness, ClusterFolder.open(dir).file().test()));
                Progress.say(
                        "the backup cannot know of later revocations, so every key that --keep-keys does not name is revoked; the folder's credentials have new ones");
                Progress.say("the venue is halted, its orders are cancelled, and it is in history " + restore.history()
                        + "; run kestrel up, reconcile, and then run kestrel venue open");
            }
            if (!restore.uncertifiedHosts().isEmpty()) {
                Progress.say("the backup has no certificate for " + String.join(", ", restore.uncertifiedHosts())
                        + ", which cannot start without one; give each its old credentials/host-*.pem, or put"
                        + " authority-key.pem in the new folder's credentials/ and run kestrel certify");
            }
            System.out.println((dir == null ? source : dir) + " holds everything acknowledged up to " + restore.time());
        }

        private static String advice(PayoutWitness witness, boolean test) {
            if (witness.drill()) {
                return "this venue is a drill: it has no witness and no epoch, and nobody may pay its withdrawals";
            }
            if (witness.exists()) {
                return "the witness is " + witness.place()
                        + ". kestrel venue rebook claims it, which halts the old venue, and books the withdrawals that were undone; to rehearse, restore with --drill";
            }
            return test
                    ? "this test cluster has no witness, so nothing stops the old one"
                    : "the backup knows of no witness, so the venue opens only once kestrel venue witness W has named the old venue's. If that had none, stop it for good and add --force";
        }

        private Map<String, Disk> findArchives(Path from) {
            if (withoutArchive && (!archives.isEmpty() || until != null)) {
                throw new CommandException("--no-archive does not go with --archive or --until");
            }
            return withoutArchive ? Map.of() : ArchivePlace.toReplayAfter(FolderEdits.saved(from), archives);
        }
    }

    @Command(
            name = "force-recover",
            description =
                    "After two funds disks are lost: says what may be gone and, with consent, saves the rest as a backup.")
    public static final class Force implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(names = "--list", paramLabel = "FILE", description = "Writes what would be undone, as CSV.")
        @Nullable
        Path list;

        @Option(
                names = "--accept-loss",
                paramLabel = "CODE",
                description = "The code that a run without this option printed.")
        @Nullable
        String consent;

        @Option(names = "--to", paramLabel = "B", description = "With --accept-loss: a new folder for the backup.")
        @Nullable
        Path to;

        @Override
        public void run() {
            if ((consent == null) != (to == null)) {
                throw new CommandException("--accept-loss and --to go together");
            }
            options.use(site -> {
                Salvage salvage = new Salvage(site);
                report(salvage);
                if (to == null) {
                    throw new CommandException("nothing was done; to accept this loss, add --accept-loss "
                            + salvage.consent() + " --to FOLDER");
                }
                if (!salvage.consent().equals(consent)) {
                    throw new CommandException("nothing was done; that code is not for the loss above, whose code is "
                            + salvage.consent());
                }
                System.out.println(to + " holds what survives, up to "
                        + salvage.write(to).time() + "; stop this cluster, then run kestrel restore");
            });
        }

        private void report(Salvage salvage) {
            Losses losses = salvage.losses();
            System.out.printf(
                    Locale.ROOT,
                    "would be undone: %d requests, %d trades, %d transfers and %d operators' actions%n",
                    losses.count("request"),
                    losses.count("trade"),
                    losses.count("transfer"),
                    losses.count("operation"));
            for (Salvage.Damaged one : salvage.damaged()) {
                System.out.println("may be gone too: whatever else " + one.group()
                        + " answered after " + one.end() + ", where the log of " + one.survivor()
                        + " ends, with what the archive adds to it; only clients know of that");
            }
            if (list != null) {
                write(losses, list);
            }
        }

        private static void write(Losses losses, Path file) {
            try (CsvOutput out = CsvOutput.toFile(file, Losses.HEADER)) {
                LossRows.write(losses, out);
            }
        }
    }
}
