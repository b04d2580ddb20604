package kestrel.operations;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.CommandException;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Tells the surviving funds members directly where a lost process's replacement runs. The usual way, an operator's
 * action in the log, may be closed: the partition may have no leader until that member is back, or no gateway may be
 * left to carry the action.
 */
final class LostMember {
    private LostMember() {}

    static boolean isAwaited(Site site, ProcessSpec process) {
        return process.role() == Role.FUNDS
                && Site.leader(site.survey(), process.partition()).isEmpty();
    }

    /**
     * Returns once both other members have it on their disks. Only then may the successor start. A standby's other processes have no
     * vote, so for them the members that run will do.
     */
    static void relocate(Site site, ProcessSpec successor) {
        var survey = site.survey();
        List<String> survivors = successor.role() == Role.FUNDS
                ? survivors(survey, successor)
                : survey.wiring().spec().members(0).stream()
                        .filter(survey.processes()::containsKey)
                        .toList();
        if (!survey.processes().keySet().containsAll(survivors)) {
            throw new CommandException(
                    "funds partition " + successor.partition() + " has no leader, so " + String.join(" and ", survivors)
                            + " must both run; start them, or see the runbooks if two disks are lost");
        }

        Encoder question = question(successor, survey);
        for (String survivor : survivors) {
            site.await(
                    survivor + " to take the new address",
                    () -> Site.unless(
                            give(site, survivor, question), "it does not answer, or has been given a later one"));
        }
    }

    /**
     * The same, for a partition that has a leader. Only the first partition's members take part in logging the address, and the survivors
     * may be cut off from those.
     */
    static void relocateByLog(Site site, ProcessSpec successor, Runnable log) {
        ClusterSurvey survey = site.survey();
        List<String> survivors = survivors(survey, successor);
        for (String survivor : survivors) {
            site.await(
                    survivor + ", which must take the new address",
                    () -> Site.unless(addressAt(site, survivor, successor).isPresent(), "it does not answer"));
        }
        Encoder question = question(successor, survey);
        log.run();
        Optional<String> wanted = Optional.of(successor.address().toString());
        for (String survivor : survivors) {
            site.await(
                    survivor + " to take the new address",
                    () -> Site.unless(
                            addressAt(site, survivor, successor).equals(wanted) || give(site, survivor, question),
                            "it does not answer; run this again before the new machine starts"));
        }
    }

    private static List<String> survivors(ClusterSurvey survey, ProcessSpec successor) {
        return survey.wiring().spec().members(successor.partition()).stream()
                .filter(member -> !member.equals(successor.name()))
                .toList();
    }

    private static Optional<String> addressAt(Site site, String member, ProcessSpec process) {
        return site.remote.call(member, MessageType.ASK_ADDRESS, new Encoder().text(process.name()), Decoder::text);
    }

    /** Returns once the address is logged. */
    static void tellLeader(Site site, ProcessSpec process) {
        Encoder question = question(process, site.survey());
        site.await("funds to log the address", () -> {
            ClusterSurvey survey = site.survey();
            if (survey.wiring().venue().placement().enrolled().contains(process.enrolment())) {
                return Optional.empty();
            }
            boolean given = Site.leader(survey, 0)
                    .filter(leader -> give(site, leader, question))
                    .isPresent();
            return Optional.of(given ? "it has not announced it" : "partition 0 has no leader");
        });
    }

    private static Encoder question(ProcessSpec successor, ClusterSurvey survey) {
        Encoder question = new Encoder();
        Relocation.of(
                        successor.enrolment(),
                        Instant.now().toEpochMilli(),
                        survey.wiring().venue())
                .write(question);
        return question;
    }

    private static boolean give(Site site, String member, Encoder question) {
        return site.remote
                .call(member, MessageType.RELOCATE, question, Decoder::flag)
                .orElse(false);
    }
}
