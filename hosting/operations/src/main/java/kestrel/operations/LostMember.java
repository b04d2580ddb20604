package kestrel.operations;

import java.time.Instant;
import java.util.List;
import kestrel.cluster.CommandException;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** Gives a funds member a new address while its partition, which waits to hear from it, has no leader to log that. */
final class LostMember {
    private LostMember() {}

    static boolean isAwaited(Site site, ProcessSpec process) {
        return process.role() == Role.FUNDS
                && Site.leader(site.survey(), process.partition()).isEmpty();
    }

    /** Returns once both other members have it on their disks. Only then may the successor start. */
    static void relocate(Site site, ProcessSpec successor) {
        List<String> survivors = site.folder.spec().members(successor.partition()).stream()
                .filter(member -> !member.equals(successor.name()))
                .toList();
        var survey = site.survey();
        if (!survey.processes().keySet().containsAll(survivors)) {
            throw new CommandException(
                    "funds partition " + successor.partition() + " has no leader, so " + String.join(" and ", survivors)
                            + " must both run; start them, or see the runbooks if two disks are lost");
        }

        Encoder question = new Encoder();
        Relocation.of(
                        successor.enrolment(),
                        Instant.now().toEpochMilli(),
                        survey.wiring().venue())
                .write(question);
        for (String survivor : survivors) {
            site.await(
                    survivor + " to take the new address",
                    () -> Site.unless(
                            site.remote
                                    .call(survivor, MessageType.RELOCATE, question, Decoder::flag)
                                    .orElse(false),
                            "it does not answer, or has been given a later one"));
        }
    }
}
