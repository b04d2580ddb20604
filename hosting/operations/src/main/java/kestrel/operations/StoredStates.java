package kestrel.operations;

import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.audit.AuditReport;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.RemoteCluster;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.log.Folder;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/**
 * The part of {@code audit} that verifies the backups and checkpoints in the archive. An archive that the command's
 * host cannot see is read by a process on its own host.
 */
public final class StoredStates {
    private static final String SUBJECT = "the backups and checkpoints";

    private StoredStates() {}

    public static AuditReport addTo(AuditReport report, ClusterFolder folder) {
        AuditReport all = report;
        try (RemoteCluster remote = new RemoteCluster(folder.spec())) {
            all = all.withViolations(damaged(folder));
            ClusterSurvey survey = remote.survey();
            ArchiveUsers users = new ArchiveUsers(
                    remote,
                    folder,
                    survey.holders().keySet().stream()
                            .flatMap(service -> survey.copies(service).stream())
                            .map(ClusterSurvey.Copy::process)
                            .distinct()
                            .toList());
            if (!users.leftBehind().isEmpty()) {
                all = all.withUnchecked("the bucket, since a folder is still the archive of "
                        + String.join(", ", users.leftBehind())
                        + "; copy credentials/archive.toml to every host, and restart those");
            }
            for (String process : withOtherArchives(survey, users)) {
                AuditReport before = all;
                all = remote.call(
                                process,
                                MessageType.VERIFY_STORED_STATES,
                                new Encoder(),
                                answer -> answer.flag()
                                        ? before.withViolations(
                                                answer.list(in -> "on the host of " + process + ", " + in.text()))
                                        : before.withUnchecked(SUBJECT + " of " + process + ": " + answer.text()))
                        .orElse(before.withUnchecked(SUBJECT + " of " + process + ", which does not answer"));
            }
            return all;
        } catch (UncheckedIOException | CommandException e) {
            return all.withUnchecked(SUBJECT + ": " + e.getMessage());
        }
    }

    /** For a process that is asked. It blocks. */
    public static Encoder answer(ClusterFolder folder) {
        try {
            List<String> found = damaged(folder);
            return new Encoder().flag(true).list(found, (sentence, out) -> out.text(sentence));
        } catch (RuntimeException e) {
            return new Encoder().flag(false).text(String.valueOf(e.getMessage()));
        }
    }

    /** One twin's process for each host. */
    private static Collection<String> withOtherArchives(ClusterSurvey survey, ArchiveUsers users) {
        Map<String, String> byHost = new TreeMap<>();
        survey.wiring().venue().placement().twins().stream()
                .flatMap(List::stream)
                .distinct()
                .filter(twin -> !users.usesThisHosts(twin))
                .forEach(twin -> byHost.put(
                        survey.wiring().spec().process(twin).address().host(), twin));
        return byHost.values();
    }

    private static List<String> damaged(ClusterFolder folder) {
        Folder archive =
                new Folder(new ArchivePlace(folder).open(), "", folder.file().id());
        return Stream.concat(ArchivedBackups.damaged(folder).stream(), CheckpointCheck.damaged(archive).stream())
                .toList();
    }
}
