package kestrel.audit;

import java.util.List;
import java.util.Optional;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.log.Cursor;
import kestrel.pipeline.stream.StreamSpec;

/**
 * The moment that is audited: everything with a stamp up to one that funds has committed. Trading may go on after it.
 *
 * @param survey taken no later than the stamp was chosen
 */
record Cut(Evidence evidence, ClusterSurvey survey, long stamp) {
    /** After all that clients have been told by now, which settlement may not have reached. */
    static Cut now(Evidence evidence) {
        ClusterSurvey survey = evidence.currentSurvey();
        return new Cut(evidence, survey, survey.inputStamp());
    }

    /** As {@link #now}, after giving a service that is starting some time to answer. */
    static Cut served(Evidence evidence, String service) {
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        Cut cut;
        do {
            cut = now(evidence);
        } while (cut.survey.copies(service).isEmpty() && patience.waitMore(""));
        return cut;
    }

    /** Waits until every replica that answers has passed what is committed now, and then cuts afresh. */
    static Cut settled(Evidence evidence) {
        long target = now(evidence).survey.committedStamp();
        Progress progress = new Progress("waiting for settlement", 0);
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        ProgressTimeout forLinks = new ProgressTimeout(RemoteCluster.CONNECT_TIME);
        while (true) {
            Cut cut = now(evidence);
            Optional<String> laggard = cut.survey.laggard(target);
            if (laggard.isEmpty()) {
                // A link that has only just been dialled, or has dropped for a moment, is no missing replica.
                // The wait starts when a replica is first missed, however long that survey took.
                if (cut.survey.missingCopies().isEmpty() || !forLinks.waitMore("missed")) {
                    return cut;
                }
                continue;
            }
            forLinks = new ProgressTimeout(RemoteCluster.CONNECT_TIME);
            progress.update(laggard.get());
            if (!patience.waitMore(cut.survey.progressTowards(target))) {
                throw new CommandException("the cluster does not settle: " + laggard.get());
            }
        }
    }

    Cut at(long earlierStamp) {
        return new Cut(evidence, survey, earlierStamp);
    }

    List<ClusterSurvey.Copy> copies(String service) {
        List<ClusterSurvey.Copy> copies = survey.copies(service);
        if (copies.isEmpty()) {
            throw new CommandException("no process that runs " + service + " answers; see kestrel status");
        }
        return copies;
    }

    /** A service's log from a cursor up to the cut, from any replica. */
    Entries read(String service, Cursor from) {
        return evidence.read(copies(service), StreamSpec.WHOLE, from, stamp);
    }
}
