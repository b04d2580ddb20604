package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.client.ClientOptions;
import kestrel.cluster.injection.FaultyMachine;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.node.Defect;
import kestrel.node.Node;
import kestrel.node.ShardTestHooks;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Secrets;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.platform.Platform;
import kestrel.platform.Tls;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.ArchiveMark;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/** A cluster's folder: its cluster file, its credentials, and the data and output of the processes on this host. */
public final class ClusterFolder {
    public static final String CLUSTER_FILE = "cluster.toml";
    static final String CREDENTIALS = "credentials";

    private static final Duration SILENCE_PER_CROWDING = Duration.ofMillis(300);

    private final Path path;
    private volatile ClusterFile file;

    // Only in the JVM of a process.
    private volatile @Nullable CredentialWatch<Secrets> secrets;
    private volatile @Nullable CredentialWatch<Secrets> followedSecrets;
    private volatile @Nullable CredentialWatch<Certificates.OfHost> ownCertificates;

    /** Not a lambda, since equal settings share one TLS context. */
    private record ForLinks(Supplier<Certificates.OfHost> certificates) implements Supplier<Tls.Pems> {
        @Override
        public Tls.Pems get() {
            return certificates.get().links();
        }
    }

    ClusterFolder(Path path, ClusterFile file) {
        this.path = path.toAbsolutePath().normalize();
        this.file = file;
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(CLUSTER_FILE));
    }

    public static ClusterFolder open(Path path) {
        if (!exists(path)) {
            throw new CommandException(path + " holds no cluster; create one with up or init");
        }
        return new ClusterFolder(path, ClusterFile.read(path.resolve(CLUSTER_FILE)));
    }

    /** Starts a new history. */
    public static ClusterFolder create(Path path, ClusterPlan plan, Listing listing) {
        return FolderWriter.create(path, plan, listing);
    }

    /** Deletes a folder and all in it. For clusters that a command made for itself, once they have stopped. */
    public static void deleteTree(Path path) {
        try (Stream<Path> tree = Files.walk(path)) {
            for (Path each : tree.toList().reversed()) {
                Files.delete(each);
            }
        } catch (IOException e) {
            throw CommandException.cannot("delete", path, e);
        }
    }

    public Path path() {
        return path;
    }

    public ClusterFile file() {
        return file;
    }

    /** Tells this site from its standbys, and from venues that are restored from it. The cluster's id cannot, since they keep it. */
    public String siteTag() {
        return Key.hash(SecretFile.of(this).read().origin()).substring(0, 8);
    }

    /** The folder that its archive gets in a bucket, unless the operator names another. */
    public String defaultPrefix() {
        return HexFormat.of().toHexDigits(file.id()) + "-" + siteTag();
    }

    /** What a tool on this machine needs in order to join the cluster. */
    public ClusterSpec spec() {
        return spec(null);
    }

    /** For the JVM that runs this process, before it starts: from now on, changes of the secret and certificates take effect. */
    public void watchCredentials(String name, Consumer<String> notes) {
        SecretFile secretFile = SecretFile.of(this);
        var secretWatch = new CredentialWatch<>(
                "the cluster's secret", List.of(secretFile.path()), secretFile::read, secretFile::readAfter);
        secrets = secretWatch;
        List<CredentialWatch<?>> watches = new ArrayList<>(List.of(secretWatch));
        if (file.site() > 0 && member(name).role() == Role.FUNDS) {
            var followedWatch = new CredentialWatch<>(
                    "the followed site's secret",
                    List.of(credentialFile(FollowedFile.LATER_SECRET)),
                    () -> FollowedFile.secrets(this),
                    _ -> FollowedFile.secrets(this));
            followedSecrets = followedWatch;
            watches.add(followedWatch);
        }
        if (file.tls()) {
            String host = member(name).address().host();
            Certificates all = certificates();
            var certificateWatch = new CredentialWatch<>(
                    "its certificates", all.filesOf(host), () -> all.ofHost(host), inUse -> all.renewed(host, inUse));
            ownCertificates = certificateWatch;
            watches.add(certificateWatch);
        }
        CredentialWatch.start(watches, notes);
    }

    Supplier<Secrets> followedSecrets() {
        var watched = followedSecrets;
        return watched == null ? FollowedFile.secrets(this) : watched;
    }

    /** Gives hosts of the cluster new keys and certificates, and returns their files. */
    public List<Path> certify(List<String> hosts) {
        for (String host : hosts) {
            if (!hosts().contains(host)) {
                throw new CommandException("no process of the cluster file is on " + host);
            }
        }
        try {
            certificates().issue(file.id(), hosts, this::namesOf);
        } catch (IOException e) {
            throw CommandException.cannot("write to", path.resolve(CREDENTIALS), e);
        }
        return hosts.stream().map(certificates()::hostFile).toList();
    }

    /** A sentence for each host or zone that, in the first placement, holds two copies of one log. */
    public List<String> weakSpots() {
        return Placer.weakSpots(spec(), file.shards() + 1);
    }

    public List<String> hosts() {
        return members().stream()
                .map(member -> member.address().host())
                .distinct()
                .toList();
    }

    /** Opens a process's disks and starts it on a loop. The caller holds its {@link #lock}. */
    public Node newNode(String name, Platform platform) {
        return newNode(
                name,
                platform,
                FolderDisk.ofCopies(dataDir(name)),
                new ArchivePlace(this).openFor(member(name)),
                new ArchivePlace(this).markOf(member(name)));
    }

    /** The same, on a machine that may be made degraded. */
    public Node newFaultyNode(String name, FaultyMachine machine) {
        return newNode(
                name,
                machine,
                machine.disk(FolderDisk.ofCopies(dataDir(name))),
                new ArchivePlace(this).openFor(member(name)),
                new ArchivePlace(this).markOf(member(name)));
    }

    /** The same, with another folder as the archive. */
    public Node newNode(String name, Platform platform, Path archive) {
        return newNode(name, platform, FolderDisk.ofCopies(dataDir(name)), new FolderDisk(archive), ArchiveMark.NONE);
    }

    /** The same, for a cluster that will be thrown away: nothing that it writes waits for the device. */
    public Node newStandIn(String name, Platform platform) {
        return newNode(
                name,
                platform,
                FolderDisk.unsynced(dataDir(name)),
                FolderDisk.unsynced(archiveDir()),
                ArchiveMark.NONE);
    }

    private Node newNode(String name, Platform platform, Disk data, Disk archive, ArchiveMark mark) {
        ClusterSpec spec = spec(member(name));
        SiteSpec site = member(name).role() == Role.FUNDS ? FollowedFile.siteOf(this, spec) : SiteSpec.SOLE;
        return new Node(
                spec,
                file.history(),
                site,
                name,
                platform,
                data,
                archive,
                mark,
                new ShardTestHooks(plantedDefect(name)));
    }

    /** Outside a test cluster, the file is not even read. */
    @Nullable
    Defect plantedDefect(String name) {
        return file.test() ? Defect.find(new Folder(new FolderDisk(dataDir(name)), "", file.id())) : null;
    }

    /** Where sealed segments are kept, unless {@link ArchivePlace} names a bucket. */
    public Path archiveDir() {
        return HistoryFolders.of(path.resolve("archive"), file.history());
    }

    public List<ProcessSpec> members() {
        return file.members();
    }

    public List<String> names() {
        return members().stream().map(ProcessSpec::name).toList();
    }

    public List<ProcessSpec> members(Role role) {
        return members().stream().filter(member -> member.role() == role).toList();
    }

    public ProcessSpec member(String name) {
        return members().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "there is no process " + name + "; the cluster has " + String.join(", ", names())));
    }

    /** Holds {@code log/} and {@code snapshots/}. A process can rejoin without it. */
    public Path dataDir(String name) {
        return path.resolve("data").resolve(name);
    }

    /** Where the ledger starts in a process's data on this host, all before it being archived. Zero if it has none. */
    public long ledgerStart(String name) {
        Folder log = new Folder(new FolderDisk(dataDir(name)), Store.logPath(ServiceNames.SETTLEMENT), file.id());
        return new Segments(log).starts().stream().findFirst().orElse(0L);
    }

    /** Where a process that was started in the background writes its notes. */
    public Path outputFile(String name) {
        return path.resolve("run").resolve(name + ".out");
    }

    /** May move money, and trade and read every account. */
    public Credential operator() {
        if (!hasOperator()) {
            throw new CommandException(credentialFile("operator") + " is missing, as on any server;"
                    + " run this command in the operator's folder");
        }
        return credential("operator");
    }

    /** A {@link HostFolder} has none. */
    public boolean hasOperator() {
        return Files.exists(credentialFile("operator"));
    }

    /** For commands that trade, unless they are given a key. */
    public Credential traderOrOperator() {
        return Files.exists(credentialFile("trader")) ? trader() : operator();
    }

    /** May trade and read every account but the venue's own. Only test clusters have one, and those of earlier releases. */
    public Credential trader() {
        return credential("trader");
    }

    /** Where a key that is issued later is saved, unless its issuer names another file. */
    public Path keyFile(String id) {
        return path.resolve(CREDENTIALS).resolve("keys").resolve(id + ".toml");
    }

    public List<Address> gateways() {
        return members().stream()
                .map(ProcessSpec::clientAddress)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Options for the {@code index}th of several clients, which are spread over the gateways. */
    public ClientOptions clientOptions(Credential key, int index) {
        List<Address> gateways = new ArrayList<>(gateways());
        Collections.rotate(gateways, -index);
        return clientOptions(key, gateways, List.of());
    }

    /** The same, with this site's gateways in a given order, and another site's after them. */
    public ClientOptions clientOptions(Credential key, List<Address> gateways, List<Address> otherSite) {
        ClientOptions options = new ClientOptions(gateways, key.id(), key.secret()).otherSite(otherSite);
        options = file.tls() ? options.trust(Objects.requireNonNull(tls(null).authority())) : options.plaintext();
        int crowding = ThisMachine.crowding(file);
        return crowding == 1 ? options : options.silence(SILENCE_PER_CROWDING.multipliedBy(crowding));
    }

    /** What a process presents on its {@link ProcessSpec#endpoints}, as PEM, or null if the cluster has no TLS. */
    public @Nullable String apiIdentity(String name) {
        var watched = ownCertificates;
        if (watched != null) {
            return watched.get().apis();
        }
        return file.tls() ? certificates().apiIdentity(member(name).address().host()) : null;
    }

    /** When the first certificate ends that this JVM's process uses, or null if it uses none. */
    public @Nullable Instant certificatesEnd() {
        var watched = ownCertificates;
        return watched == null ? null : watched.get().end();
    }

    /** The URL of an HTTP endpoint, with no final slash. */
    public String url(Address endpoint) {
        String host = endpoint.host().contains(":") ? "[" + endpoint.host() + "]" : endpoint.host();
        return (file.tls() ? "https://" : "http://") + host + ":" + endpoint.port();
    }

    /** Claims a process's name and data for this JVM, and the folder for this release. */
    public ProcessLock lock(String name) {
        createRunFolder();
        ProcessLock lock = ProcessLock.acquire(lockFile(name), dataDir(name).toString());
        try {
            FolderVersion.raise(path.resolve(CLUSTER_FILE), Rulebook.BASE);
        } catch (CommandException e) {
            lock.close();
            throw e;
        }
        return lock;
    }

    /** Makes the releases that lack a finalized upgrade refuse the whole folder. It waits for one sync. */
    public void shutOutReleasesBefore(Rulebook active, Consumer<String> onFailure) {
        if (!Rulebook.BASE.includes(active)) {
            FolderVersion.follow(path.resolve(CLUSTER_FILE), active, onFailure);
        }
    }

    void createRunFolder() {
        try {
            Files.createDirectories(path.resolve("run"));
        } catch (IOException e) {
            throw CommandException.cannot("create", path.resolve("run"), e);
        }
    }

    public Path credentialFile(String id) {
        return path.resolve(CREDENTIALS).resolve(id + ".toml");
    }

    Path lockFile(String name) {
        return path.resolve("run").resolve(name + ".pid");
    }

    Path jvmOptionsFile(String name) {
        return path.resolve("jvm").resolve(name + ".options");
    }

    private ClusterSpec spec(@Nullable ProcessSpec listener) {
        Supplier<Secrets> watched = secrets;
        return new ClusterSpec(
                file.id(),
                watched == null ? SecretFile.of(this).read() : watched,
                members(),
                ThisMachine.tune(file, listener),
                file.tls() ? tls(listener) : null);
    }

    private Tls tls(@Nullable ProcessSpec listener) {
        var watched = ownCertificates;
        if (watched != null) {
            return new Tls(new ForLinks(watched));
        }
        return new Tls(
                certificates().authority(),
                listener == null
                        ? null
                        : certificates().identity(listener.address().host()));
    }

    /** Clients may know a gateway's host by another name. */
    private List<String> namesOf(String host) {
        Stream<String> forClients = members().stream()
                .filter(member -> member.address().host().equals(host))
                .flatMap(member -> member.addresses().stream())
                .map(Address::host);
        return Stream.concat(Stream.of(host), forClients).distinct().toList();
    }

    private Certificates certificates() {
        return new Certificates(path.resolve(CREDENTIALS));
    }

    private Credential credential(String id) {
        return Credential.read(credentialFile(id));
    }

    /** Reads the cluster file again, which another command may have changed. */
    public ClusterFolder reload() {
        file = ClusterFile.read(path.resolve(CLUSTER_FILE));
        return this;
    }

    /** For a restore, which publishes the cluster file afterwards. */
    public void setHistory(long history) {
        file = file.inHistory(history);
    }

    /** Takes these as the processes. The cluster file changes only at {@link FolderWriter#publish}. */
    void setMembers(List<ProcessSpec> members) {
        file = file.withMembers(members);
    }
}
