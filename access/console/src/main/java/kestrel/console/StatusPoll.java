package kestrel.console;

import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ProcessSpec;

/**
 * The metrics of all processes from one round of polling, from which the web console draws its page.
 *
 * @param askedMillis by a clock that only rises while this gateway runs
 * @param connected those that could be asked, of which some may not have answered in time
 * @param standbyTroubles by funds member: why it says that the standby is not ready, or an empty text
 */
record StatusPoll(
        long askedMillis,
        List<ProcessSpec> processes,
        Set<String> connected,
        Map<String, Vitals> answers,
        Map<String, String> standbyTroubles) {}
