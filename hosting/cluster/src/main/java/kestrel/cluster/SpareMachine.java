package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import kestrel.log.Folder;
import kestrel.log.ForeignDataException;
import kestrel.pipeline.mesh.MemberAddresses.Tenure;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.replication.Relocations;
import kestrel.replication.watch.MemberReplacement;
import kestrel.runtime.FolderDisk;

/** Runs a lost funds member beside a spare, as {@code process replace} and {@code up} would on that host. */
public final class SpareMachine implements MemberReplacement.Starter {
    private final ClusterFolder folder;
    private final LocalProcesses processes;

    public SpareMachine(Path path) {
        folder = ClusterFolder.open(path);
        processes = new LocalProcesses(folder);
    }

    @Override
    public String obstacle(Enrolment member, Placement logged) {
        // If it has run here before, that ended with its replacement, which is no failure of the next start.
        processes.forgetExit(member.name());
        try {
            List<ProcessSpec> all = withMoved(member, logged);
            for (Address address : find(member, all).addresses()) {
                if (all.stream()
                                .filter(other -> other.addresses().contains(address))
                                .count()
                        > 1) {
                    return "another process listens on " + address;
                }
                new ServerSocket(address.port(), 1, InetAddress.getByName(address.host())).close();
            }
            return "";
        } catch (CommandException | IOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    @Override
    public String start(Enrolment member, Placement logged, Tenure tenure) {
        String name = member.name();
        try {
            List<ProcessSpec> all = withMoved(member, logged);
            if (processes.pid(name).isPresent()) {
                return "it is running there, and does not answer yet";
            }
            if (!folder.members().contains(find(member, all))) {
                FolderEdits.setMembers(folder, all);
            } else if (hasFilesOf(name, tenure)) {
                return "its files are there, so it was only stopped; run kestrel up";
            }
            Optional<String> failure = processes.exitCause(name);
            processes.forgetExit(name);
            return failure.isEmpty() && processes.start(name) ? "" : failure.orElse("");
        } catch (CommandException | ForeignDataException | UncheckedIOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    /** Those from before a replacement are only an old disk. */
    private boolean hasFilesOf(String name, Tenure tenure) {
        Path data = folder.dataDir(name);
        return Files.exists(data.resolve("log"))
                && Relocations.read(new Folder(
                                new FolderDisk(data), "", folder.file().id()))
                        .tenure(name)
                        .equals(tenure);
    }

    /** This host's cluster file may lack the member's whole partition. */
    private List<ProcessSpec> withMoved(Enrolment member, Placement logged) {
        return FolderEdits.current(folder.reload(), logged).stream()
                .map(process -> process.name().equals(member.name())
                        ? process.movedTo(new Address(member.host(), member.port()), member.zone())
                        : process)
                .toList();
    }

    private static ProcessSpec find(Enrolment member, List<ProcessSpec> all) {
        return all.stream()
                .filter(process -> process.name().equals(member.name()))
                .findFirst()
                .orElseThrow(() -> new CommandException("it has yet to hear of its partition"));
    }
}
