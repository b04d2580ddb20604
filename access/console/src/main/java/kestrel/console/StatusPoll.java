package kestrel.console;

import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.replication.site.SiteStatus;

/**
 * The metrics of all processes from one round of polling, from which the web console draws its page.
 *
 * @param askedMillis by a clock that only rises while this gateway runs
 * @param connected those that could be asked, of which some may not have answered in time
 * @param sites by funds member: its view of the two sites, if the venue has a standby
 */
record StatusPoll(
        long askedMillis,
        List<ProcessSpec> processes,
        Set<String> connected,
        Map<String, Vitals> answers,
        Map<String, SiteStatus> sites) {}
