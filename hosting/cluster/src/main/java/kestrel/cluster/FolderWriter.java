package kestrel.cluster;

import static kestrel.cluster.ClusterFolder.CLUSTER_FILE;
import static kestrel.cluster.ClusterFolder.CREDENTIALS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.node.Node;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.replication.payout.PayoutFiles;
import kestrel.runtime.FolderDisk;

/** Writes the parts of a cluster's folder. The cluster file comes last, so a folder that has it is complete. */
final class FolderWriter {
    private static final String CREATION_LOCK = "init.lock";

    private final ClusterFolder folder;
    private final Path path;

    FolderWriter(ClusterFolder folder) {
        this.folder = folder;
        path = folder.path();
    }

    static ClusterFolder create(Path path, ClusterPlan plan, Listing listing) {
        ClusterPlan.checkShards(listing.shards());
        List<ProcessSpec> members = plan.members(listing.partitions());
        ClusterFolder folder = new ClusterFolder(
                path,
                new ClusterFile(
                        FolderVersion.CURRENT,
                        new SecureRandom().nextLong(),
                        History.UNKNOWN,
                        0,
                        plan.test,
                        plan.spin,
                        plan.usesTls(members),
                        listing.shards(),
                        plan.tuning,
                        members));
        try {
            FolderDisk.createFolders(path);
            try (ProcessLock _ = ProcessLock.acquire(path.resolve(CREATION_LOCK), path.toString())) {
                refuseToOverwrite(path);
                new FolderWriter(folder).writeNew(listing, plan);
                Files.delete(path.resolve(CREATION_LOCK));
            }
        } catch (IOException e) {
            throw CommandException.cannot("create", path, e);
        }
        return folder;
    }

    /** Makes a secret that processes and tools prove, or a key's, under the folder's credentials. */
    void writeCredential(String id) throws IOException {
        DurableFiles.write(folder.credentialFile(id), Credential.generate(id).toml(), DurableFiles.PRIVATE);
    }

    /** Makes the data folder and JVM options of each process that has none. */
    void prepareProcesses() throws IOException {
        Files.createDirectories(path.resolve("jvm"));
        for (ProcessSpec member : folder.members()) {
            Files.createDirectories(folder.dataDir(member.name()));
            Path options = folder.jvmOptionsFile(member.name());
            if (Files.notExists(options)) {
                DurableFiles.write(options, JvmOptions.of(member.role(), folder.members()), DurableFiles.READABLE);
            }
        }
    }

    /** Writes the cluster file, once all that it names is durable. */
    void publish() throws IOException {
        FolderDisk disk = new FolderDisk(path);
        List.of(CREDENTIALS, "jvm", "data", "").forEach(disk::syncFolder);
        DurableFiles.replace(path.resolve(CLUSTER_FILE), folder.file().toml(), DurableFiles.READABLE);
    }

    private static void refuseToOverwrite(Path path) throws IOException {
        for (String part : List.of(CLUSTER_FILE, CREDENTIALS, "data")) {
            if (Files.exists(path.resolve(part))) {
                Files.delete(path.resolve(CREATION_LOCK));
                throw new CommandException(
                        ClusterFolder.exists(path)
                                ? path + " already holds a cluster"
                                : path + " has no cluster file but already holds " + part + "; use another folder");
            }
        }
    }

    private void writeNew(Listing listing, ClusterPlan plan) throws IOException {
        // What may be refused comes before anything that would make the folder look used.
        WitnessPlace named = plan.witness == null ? null : WitnessPlace.of(plan.witness, List.of(path));
        if (named != null) {
            named.probe(folder);
        }
        String place = named != null
                ? named.name()
                : plan.makesWitness && LocalWitness.canServe(folder) ? LocalWitness.create(folder) : "";

        Files.createDirectory(path.resolve(CREDENTIALS), DurableFiles.permitting(DurableFiles.PRIVATE_FOLDER));
        if (named != null) {
            named.install(folder);
        } else if (!place.isEmpty()) {
            LocalWitness.note(folder, place);
        }
        PayoutWitness witness = place.isEmpty() ? PayoutWitness.NONE : beginPayoutLog(place);
        writeCredential("cluster");
        writeCredential("operator");
        if (folder.file().tls()) {
            folder.certify(folder.hosts());
        }
        prepareProcesses();
        List<Key> keys = new ArrayList<>(List.of(key(folder.operator(), Key.Access.OPERATE, Listing.FEE_ACCOUNT)));
        if (folder.file().test()) {
            writeCredential("trader");
            keys.add(key(folder.trader(), Key.Access.TRADE, 1));
        }
        writeGenesis(new Venue(1, listing, List.copyOf(keys), Placer.place(folder.members(), listing.lanes()))
                .withWitness(witness));
        publish();
    }

    private PayoutWitness beginPayoutLog(String place) {
        WitnessRequest first =
                new WitnessRequest(new PayoutCursor(place, 0, 0), new PayoutRecord.Claim(History.FIRST, 1));
        WitnessRequest.Report report = new PayoutFiles(
                        name -> WitnessPlace.open(folder, name), folder.file().id())
                .run(first, folder.file().id());
        if (!report.trouble().isEmpty()) {
            ClusterFolder.deleteTree(path.resolve(CREDENTIALS));
            throw new CommandException("the witness cannot be used: " + report.trouble());
        }
        return PayoutWitness.of(place, report.records().getFirst(), 1);
    }

    private void writeGenesis(Venue venue) {
        long wallMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        for (ProcessSpec member : folder.members(Role.FUNDS)) {
            Node.init(folder.spec(), member.name(), new FolderDisk(folder.dataDir(member.name())), venue, wallMicros);
        }
    }

    private static Key key(Credential credential, Key.Access access, long firstAccount) {
        return new Key(credential.id(), Key.hash(credential.secret()), access, firstAccount, Long.MAX_VALUE);
    }
}
