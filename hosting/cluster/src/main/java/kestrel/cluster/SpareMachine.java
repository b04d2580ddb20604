package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.replication.watch.MemberReplacement;

/** Runs a lost funds member beside a spare, as {@code process replace} and {@code up} would on that host. */
public final class SpareMachine implements MemberReplacement.Starter {
    private final ClusterFolder folder;
    private final LocalProcesses processes;

    public SpareMachine(Path path) {
        folder = ClusterFolder.open(path);
        processes = new LocalProcesses(folder);
    }

    @Override
    public String obstacle(Enrolment member) {
        try {
            var _ = FolderEdits.with(folder, List.of(moved(member)));
            for (Address address : moved(member).addresses()) {
                new ServerSocket(address.port(), 1, InetAddress.getByName(address.host())).close();
            }
            return "";
        } catch (CommandException | IOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    @Override
    public String start(Enrolment member) {
        String name = member.name();
        try {
            ProcessSpec moved = moved(member);
            if (processes.pid(name).isPresent()) {
                return "it is running there, and does not answer yet";
            }
            if (!moved.equals(folder.member(name))) {
                FolderEdits.setMembers(folder, FolderEdits.with(folder, List.of(moved)));
            } else if (Files.exists(folder.dataDir(name).resolve("log"))) {
                return "its files are there, so it was only stopped; run kestrel up";
            }
            Optional<String> failure = processes.exitCause(name);
            processes.forgetExit(name);
            return failure.isEmpty() && processes.start(name) ? "" : failure.orElse("");
        } catch (CommandException | UncheckedIOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private ProcessSpec moved(Enrolment member) {
        return folder.reload().member(member.name()).movedTo(new Address(member.host(), member.port()), member.zone());
    }
}
