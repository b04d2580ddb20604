package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.protocol.Words;
import kestrel.runtime.FolderDisk;

/** Changes which processes a cluster's folder describes, and makes a folder for a cluster that is restored. */
public final class FolderEdits {
    /** A process takes at most this many ports in a row. */
    public static final int PORTS = 5;

    private static final String SECRET = "cluster.toml";
    private static final String FOLLOWED = FollowedFile.CREDENTIAL + ".toml";
    private static final String FOLLOWED_SECRET = FollowedFile.LATER_SECRET + ".toml";

    /** A restored cluster gets a secret and an archive of its own, so that it can harm nothing that is left of the old one. */
    private static final Set<String> NOT_INHERITED =
            Set.of(SECRET, FOLLOWED, FOLLOWED_SECRET, "archive.toml", InheritanceFile.NAME + ".toml");

    private FolderEdits() {}

    /**
     * Describes a process that the folder does not have yet, under the first free name of its role.
     *
     * @param basePort zero for ports that are free here on loopback, or elsewhere those after the host's last
     * @param others processes that the folder lacks, whose names and ports are taken too
     */
    public static ProcessSpec draft(
            ClusterFolder folder,
            List<ProcessSpec> others,
            Role role,
            int partition,
            String host,
            String zone,
            int basePort) {
        List<ProcessSpec> all =
                Stream.concat(folder.members().stream(), others.stream()).toList();
        Set<String> names = all.stream().map(ProcessSpec::name).collect(Collectors.toSet());
        String name = IntStream.iterate(0, index -> index + 1)
                .mapToObj(
                        index -> partition == ClusterSpec.ORDER ? orderMemberName(index) : Words.of(role) + "-" + index)
                .filter(free -> !names.contains(free))
                .findFirst()
                .orElseThrow();
        int port = basePort;
        if (port == 0) {
            port = new Address(host, 0).isLoopback()
                    ? ClusterPlan.findFreePorts(PORTS)
                    : 1
                            + all.stream()
                                    .flatMap(other -> other.addresses().stream())
                                    .mapToInt(Address::port)
                                    .max()
                                    .orElseThrow();
        }
        return laidOut(name, role, partition, new Address(host, port), zone);
    }

    /**
     * The processes that a cluster has now, whichever host's folder this is. The funds log has only a process's first
     * port, and its others follow from that as in {@link #draft}.
     */
    public static List<ProcessSpec> current(ClusterFolder folder, Placement placement) {
        List<String> enrolled =
                placement.enrolled().stream().map(Enrolment::name).toList();
        List<ProcessSpec> all = folder.spec().with(placement).processes().stream()
                .map(process -> folder.names().contains(process.name())
                        ? process
                        : laidOut(
                                process.name(), process.role(), process.partition(), process.address(), process.zone()))
                .toList();
        // A port that two claim has been given anew, so it is the later one's.
        List<ProcessSpec> kept = withoutClashes(all.stream()
                .sorted(Comparator.comparingInt(process -> -enrolled.indexOf(process.name())))
                .toList());
        return all.stream().filter(kept::contains).toList();
    }

    /** Leaves out each process that wants a port of one before it. No funds member can be left out. */
    private static List<ProcessSpec> withoutClashes(List<ProcessSpec> processes) {
        Set<Address> taken = new HashSet<>();
        List<ProcessSpec> kept = new ArrayList<>();
        for (ProcessSpec process : processes) {
            if (process.role() == Role.FUNDS || Collections.disjoint(taken, process.addresses())) {
                taken.addAll(process.addresses());
                kept.add(process);
            }
        }
        return kept;
    }

    public static ProcessSpec laidOut(String name, Role role, int partition, Address first, String zone) {
        String host = first.host();
        int port = first.port();
        boolean gateway = role == Role.GATEWAY;
        return new ProcessSpec(
                name,
                role,
                first,
                partition,
                gateway ? new Address(host, port + 2) : null,
                zone,
                new Endpoints(
                        gateway ? new Address(host, port + 4) : null,
                        gateway ? new Address(host, port + 3) : null,
                        new Address(host, port + 1)));
    }

    /** The folder's processes, with these added, or in the place of those that have their names. Fails if they cannot be. */
    public static List<ProcessSpec> with(ClusterFolder folder, List<ProcessSpec> processes) {
        Map<String, ProcessSpec> byName = new LinkedHashMap<>();
        Stream.concat(folder.members().stream(), processes.stream())
                .forEach(member -> byName.put(member.name(), member));
        List<ProcessSpec> members = List.copyOf(byName.values());
        check(folder, members);
        return members;
    }

    /** Rewrites the cluster file, and makes what new processes and hosts need. */
    public static void setMembers(ClusterFolder folder, List<ProcessSpec> members) {
        try {
            folder.setMembers(members);
            complete(folder);
        } catch (IOException e) {
            throw CommandException.cannot("write to", folder.path(), e);
        }
    }

    /** Copies what describes a cluster, as opposed to its data, with these processes, into a backup. */
    public static void save(ClusterFolder folder, List<ProcessSpec> members, Path backup) {
        try {
            copySettings(folder.path(), backup, Set.of(SECRET, FOLLOWED, FOLLOWED_SECRET));
            new ArchivePlace(folder).noteIn(backup);

            saveClusterFile(folder, members, backup);
        } catch (IOException e) {
            throw CommandException.cannot("write to", backup, e);
        }
    }

    /** The same for a backup in the archive, which more can read than may know a key. */
    public static void saveWithoutKeys(ClusterFolder folder, List<ProcessSpec> members, Path backup) {
        Set<String> secret = new HashSet<>(new FolderDisk(credentials(folder)).list(""));
        secret.remove(Certificates.AUTHORITY);

        try {
            copySettings(folder.path(), backup, secret);
            ArchivePlace.noteAround(backup);

            new InheritanceFile(folder).copyWithoutKeysTo(backup);
            saveClusterFile(folder, members, backup);
        } catch (IOException e) {
            throw CommandException.cannot("write to", backup, e);
        }
    }

    private static void saveClusterFile(ClusterFolder folder, List<ProcessSpec> members, Path backup)
            throws IOException {
        DurableFiles.write(
                backup.resolve("saved-" + ClusterFolder.CLUSTER_FILE),
                folder.file().withMembers(members).toml(),
                DurableFiles.READABLE);
    }

    /** The cluster that a backup was taken of. Only its file and its keys can be used. */
    public static ClusterFolder saved(Path backup) {
        ClusterFile file = ClusterFile.read(backup.resolve("saved-" + ClusterFolder.CLUSTER_FILE));
        // Up to release 0.4.0, a backup could list a process twice, under two names.
        return new ClusterFolder(backup, file.withMembers(withoutClashes(file.members())));
    }

    /** Fails if a backup lacks a file that {@link #restore} needs, or if its processes cannot be. */
    public static void requireRestorable(ClusterFolder saved, boolean hasKeys) {
        check(saved, saved.members());
        if (hasKeys) {
            var _ = saved.operator();
        }
        if (Files.exists(saved.credentialFile("trader"))) {
            var _ = saved.trader();
        }
    }

    /** Makes a folder for a backup's cluster. {@code fill} writes the data, and if it objects, the folder is left empty. */
    public static ClusterFolder restore(
            ClusterFolder saved, List<ProcessSpec> members, Path path, Consumer<ClusterFolder> fill) {
        check(saved, members);
        DurableFiles.createEmpty(path, "rwxr-xr-x");
        ClusterFolder folder = new ClusterFolder(path, saved.file().withMembers(members));
        try {
            inherit(saved, folder);
            fill.accept(folder);
            complete(folder);
            return folder;
        } catch (CommandException e) {
            DurableFiles.empty(path);
            throw e;
        } catch (IOException e) {
            throw CommandException.cannot("write to", path, e);
        }
    }

    /** A backup's cluster, with the members of the partitions that were added after it. */
    public static ClusterFolder withPartitions(ClusterFolder saved, SortedMap<Integer, List<Enrolment>> added) {
        List<ProcessSpec> all = new ArrayList<>(saved.members());
        added.forEach((partition, members) -> members.stream()
                .map(ProcessSpec::of)
                .forEach(member ->
                        all.add(laidOut(member.name(), Role.FUNDS, partition, member.address(), member.zone()))));
        // A process whose port one of them has was removed meanwhile.
        List<ProcessSpec> kept = withoutClashes(all.reversed());
        return new ClusterFolder(
                saved.path(),
                saved.file().withMembers(all.stream().filter(kept::contains).toList()));
    }

    /** For the {@code fill} of a {@link #restore}, which may learn of more processes than the backup names. */
    public static void setRestoredMembers(ClusterFolder saved, ClusterFolder folder, List<ProcessSpec> members) {
        check(saved, members);
        folder.setMembers(members);
    }

    /** The hosts that could not start on a copy of this folder. As a rule, each host has only its own certificate. */
    public static List<String> uncertified(ClusterFolder folder) {
        return !folder.file().tls() || canCertify(folder)
                ? List.of()
                : folder.hosts().stream()
                        .filter(host -> !isCertified(folder, host))
                        .toList();
    }

    static void check(ClusterFolder folder, List<ProcessSpec> members) {
        Map<Address, String> users = new HashMap<>();
        for (ProcessSpec member : members) {
            if (!member.enrolment().isValid()) {
                throw new CommandException(member.name() + " needs a plain host name, zone and port");
            }
            for (Address address : member.addresses()) {
                String other = users.put(address, member.name());
                if (other != null) {
                    throw new CommandException(member.name() + " and " + other + " would both listen on " + address);
                }
            }
            String host = member.address().host();
            // A backup with no keys has no host's certificate, and all are made after the restore.
            boolean isKeyless = !ClusterFolder.exists(folder.path()) && !folder.hasOperator();
            if (folder.file().tls()
                    && !isKeyless
                    && !folder.hosts().contains(host)
                    && !isCertified(folder, host)
                    && !canCertify(folder)) {
                throw new CommandException(
                        host + " needs a certificate; put " + Certificates.AUTHORITY_KEY + " in " + credentials(folder)
                                + " first, if it is the key of authority.pem, or else host-" + host + ".pem");
            }
        }
        if (!folder.file().tls()
                && ClusterFile.leavesLoopback(members)
                && !ClusterFile.leavesLoopback(folder.members())) {
            throw new CommandException("this cluster has no TLS, so its processes must stay on loopback");
        }
    }

    static void complete(ClusterFolder folder) throws IOException {
        if (folder.file().tls() && canCertify(folder)) {
            folder.certify(folder.hosts().stream()
                    .filter(host -> !isCertified(folder, host))
                    .toList());
        }
        FolderWriter writer = new FolderWriter(folder);
        writer.prepareProcesses();
        writer.publish();
    }

    static void inherit(ClusterFolder from, ClusterFolder successor) throws IOException {
        copySettings(from.path(), successor.path(), NOT_INHERITED);
        new FolderWriter(successor).writeCredential("cluster");
    }

    private static boolean canCertify(ClusterFolder folder) {
        return new Certificates(credentials(folder)).canIssue();
    }

    private static boolean isCertified(ClusterFolder folder, String host) {
        return Files.exists(new Certificates(credentials(folder)).hostFile(host));
    }

    private static Path credentials(ClusterFolder folder) {
        return folder.path().resolve(ClusterFolder.CREDENTIALS);
    }

    private static void copySettings(Path from, Path to, Set<String> leftOut) {
        DurableFiles.createEmpty(to.resolve(ClusterFolder.CREDENTIALS), DurableFiles.PRIVATE_FOLDER);
        for (String part : List.of(ClusterFolder.CREDENTIALS, "jvm")) {
            for (String name : new FolderDisk(from).list(part)) {
                Path file = from.resolve(part).resolve(name);
                if (!leftOut.contains(name) && Files.isRegularFile(file)) {
                    DurableFiles.copy(file, to.resolve(part).resolve(name));
                }
            }
        }
    }

    public static String orderMemberName(int index) {
        return Enrolment.ORDER_ROLE + "-" + index;
    }
}
