package kestrel.operations;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import kestrel.audit.ClusterSurvey;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.StopRequest;
import kestrel.protocol.Encoder;
import kestrel.protocol.StopLease;
import kestrel.protocol.StopLease.Uptime;

/** Gets a process its {@link StopLease}, so that two which cover for each other are never both told that they can stop. */
final class StopPermit {
    /** Whoever is told yes has this long to stop the process. */
    private static final Duration PROMISED = Duration.ofSeconds(60);

    /** The rest is for the checks that follow the grant. */
    static final Duration TERM = Duration.ofSeconds(90);

    private final Site site;
    private final ClusterSurvey survey;
    private final List<StopLease> logged;
    private final List<StopLease> lapsed;

    StopPermit(Site site, ClusterSurvey survey) {
        this.site = site;
        this.survey = survey;
        logged = survey.wiring().venue().placement().stopLeases();
        lapsed = logged.stream().filter(this::hasLapsed).toList();
    }

    /** Whether the process may be about to stop. */
    boolean isLeased(String process) {
        return logged.stream().anyMatch(lease -> lease.process().equals(process) && !lapsed.contains(lease));
    }

    /**
     * Empty if the survey shows a lease with time enough. Otherwise this asks for one. So the survey that ends a wait was begun
     * after the request, and shows any cover that has stopped since an earlier one.
     */
    Optional<String> obstacle(String process, List<String> covers) {
        Uptime now = uptime(process).orElse(null);
        if (now == null) {
            return Optional.of(process + " does not answer");
        }
        StopRequest request = new StopRequest(new StopLease(process, now.plus(TERM.toNanos())), covers, lapsed);
        // One that took its lease while it served nobody named no covers, so it may stand behind a rival's.
        List<StopLease> ahead = logged.stream()
                .takeWhile(lease -> !lease.process().equals(process) || !lease.holdsAt(now.plus(PROMISED.toNanos())))
                .toList();
        boolean holdsOne = ahead.size() < logged.size();
        return request.rivalAmong(ahead)
                .map(StopPermit::describeRival)
                .or(() -> holdsOne ? Optional.empty() : Optional.of(ask(request)));
    }

    static String describeRival(String rival) {
        return rival + " has been told that it can stop, and has yet to come back";
    }

    private String ask(StopRequest request) {
        return Site.leader(survey, 0)
                .flatMap(leader -> site.remote.call(
                        leader,
                        MessageType.ASK_STOP_LEASE,
                        request.write(new Encoder()),
                        _ -> "funds has yet to log it"))
                .orElse("funds partition 0 has no leader to log it");
    }

    /** A holder that is silent may be stopping. */
    private boolean hasLapsed(StopLease lease) {
        return survey.wiring().spec().find(lease.process()).isEmpty()
                || uptime(lease.process()).filter(now -> !lease.holdsAt(now)).isPresent();
    }

    private Optional<Uptime> uptime(String process) {
        return site.remote.call(process, MessageType.ASK_UPTIME, new Encoder(), Uptime::read);
    }
}
