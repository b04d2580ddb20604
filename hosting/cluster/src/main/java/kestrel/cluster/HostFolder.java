package kestrel.cluster;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;

/** The part of a cluster's folder that one host needs. It has no key of a person or a firm, and no other host's. */
public final class HostFolder {
    /** Lists the credentials that a host with only gateways was not given. */
    private static final String WITHHELD = "withheld-from-gateways";

    private HostFolder() {}

    /** The data is only for a cluster's first start. A host that joins later copies from its peers. */
    public static void write(ClusterFolder folder, String host, boolean withData, Path to) {
        List<String> names = folder.members().stream()
                .filter(member -> member.address().host().equals(host))
                .map(ProcessSpec::name)
                .toList();
        if (names.isEmpty()) {
            throw new CommandException("no process of the cluster file is on " + host + "; it has " + folder.hosts());
        }
        LocalWitness.requireMoved(folder);
        List<Path> files = settings(folder, host, names);
        // Both can hold a bucket's key, and a gateway never opens the archive.
        List<String> ofArchive = Stream.of("archive", InheritanceFile.NAME)
                .filter(id -> Files.exists(folder.credentialFile(id)))
                .toList();
        boolean archives = names.stream().anyMatch(name -> folder.member(name).role() != Role.GATEWAY);
        if (archives) {
            ofArchive.forEach(id -> files.add(folder.credentialFile(id)));
        }
        if (withData) {
            names.forEach(name -> files.addAll(data(folder, name)));
        }
        // A folder that has this is complete.
        files.add(folder.path().resolve(ClusterFolder.CLUSTER_FILE));
        DurableFiles.createEmpty(to, "rwxr-xr-x");
        DurableFiles.createEmpty(to.resolve(ClusterFolder.CREDENTIALS), DurableFiles.PRIVATE_FOLDER);
        if (!archives && !ofArchive.isEmpty()) {
            try {
                DurableFiles.write(to.resolve(WITHHELD), String.join("\n", ofArchive) + "\n", DurableFiles.READABLE);
            } catch (IOException e) {
                throw CommandException.cannot("write to", to, e);
            }
        }
        files.forEach(file -> DurableFiles.copy(file, to.resolve(folder.path().relativize(file))));
        DurableFiles.syncTree(to);
    }

    /** Without them, a process that is added beside gateways would archive in a local folder. */
    static void requireArchiveKeys(ClusterFolder folder, String process) {
        Path withheld = folder.path().resolve(WITHHELD);
        try {
            for (String id : Files.exists(withheld) ? Files.readAllLines(withheld) : List.<String>of()) {
                if (Files.notExists(folder.credentialFile(id))) {
                    throw new CommandException(process + " needs " + folder.credentialFile(id)
                            + ", and this folder was packed for gateways alone; copy it from the operator's folder");
                }
            }
        } catch (IOException e) {
            throw CommandException.cannot("read", withheld, e);
        }
    }

    private static List<Path> settings(ClusterFolder folder, String host, List<String> names) {
        Certificates certificates = new Certificates(folder.path().resolve(ClusterFolder.CREDENTIALS));
        if (folder.file().tls() && Files.notExists(certificates.hostFile(host))) {
            throw new CommandException(host + " has no certificate here; run kestrel certify " + host);
        }
        List<Path> files = new ArrayList<>(certificates.filesOf(host));
        files.add(DrillMark.fileIn(folder));
        names.forEach(name -> files.add(folder.jvmOptionsFile(name)));
        // A spare's machine may come to run a funds member.
        if (names.stream()
                .map(name -> folder.member(name).role())
                .anyMatch(role -> role == Role.FUNDS || role == Role.SPARE)) {
            files.addAll(WitnessKeys.files(folder));
            files.add(folder.credentialFile(FollowedFile.CREDENTIAL));
            files.add(folder.credentialFile(FollowedFile.LATER_SECRET));
        }
        files.removeIf(Files::notExists);
        files.add(folder.credentialFile("cluster"));
        return files;
    }

    private static List<Path> data(ClusterFolder folder, String name) {
        if (Files.exists(folder.lockFile(name))) {
            throw new CommandException(name + " has already run in " + folder.path() + "; leave out --first-start");
        }
        try (Stream<Path> tree = Files.walk(folder.dataDir(name), FileVisitOption.FOLLOW_LINKS)) {
            return tree.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw CommandException.cannot("read", folder.dataDir(name), e);
        }
    }
}
