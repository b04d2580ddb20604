package kestrel.operations;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import kestrel.audit.ClusterSurvey;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;

/**
 * Finds where to end the logs that still have leaders, so that none of them holds what rests on an entry that another lacks.
 *
 * <p>One survey cannot tell, since its processes answer at different times while the logs grow. A backup has every log commit a stamp,
 * but beside a damaged log another may be unable to. So this surveys until each log has either passed the stamp, or has the same end in
 * the next survey. An entry rests only on entries with no later stamp that committed before it, and the next survey would show those.
 */
final class SoundLogs {
    private final Site site;
    private final Supplier<ClusterSurvey> surveys;
    private ClusterSurvey earlier;
    private ClusterSurvey latest;

    /** Waits until each leader knows all that its log has committed. */
    SoundLogs(Site site, Supplier<ClusterSurvey> surveys) {
        this.site = site;
        this.surveys = surveys;
        latest = surveys.get();
        earlier = latest;
        site.await("the leaders to take over", () -> {
            surveyAgain();
            return withoutLiveLeader(groups());
        });
    }

    /** It began after the one that gives each {@link #end} had ended, so its shards have every result that those logs have taken. */
    ClusterSurvey latest() {
        return latest;
    }

    List<Integer> groups() {
        return latest.wiring().groups().stream()
                .filter(group -> Site.leader(latest, group).isPresent())
                .toList();
    }

    /** Afterwards the logs' entries up to their {@link #end}s and this stamp are one history. */
    void closeAt(long stamp) {
        List<Integer> groups = groups();
        site.await("the sound logs to reach one time", () -> {
            site.demand(stamp);
            surveyAgain();
            return withoutLiveLeader(groups)
                    .or(() -> groups.stream()
                            .filter(group -> status(earlier, group).watermark() < stamp
                                    && end(group) != status(latest, group).end())
                            .findFirst()
                            .map(group -> ServiceNames.funds(group) + " is still catching up"));
        });
    }

    long end(int group) {
        return status(earlier, group).end();
    }

    private void surveyAgain() {
        earlier = latest;
        latest = surveys.get();
    }

    private Optional<String> withoutLiveLeader(List<Integer> groups) {
        return groups.stream()
                .filter(group -> latest.copies(ServiceNames.funds(group)).stream()
                        .noneMatch(copy -> copy.status().live()
                                && Site.leader(latest, group).equals(Optional.of(copy.process()))))
                .findFirst()
                .map(group -> ServiceNames.funds(group) + " has no leader that has committed an entry");
    }

    private static ServiceStatus status(ClusterSurvey survey, int group) {
        return Backup.furthest(survey, ServiceNames.funds(group)).status();
    }
}
