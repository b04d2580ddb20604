package kestrel.bench.load;

import kestrel.bench.workload.Population;
import kestrel.bench.workload.TrafficPlan;

/**
 * What is sent, and over how many threads and connections.
 *
 * @param spin whether the sending threads keep their cores busy instead of waiting on timers
 */
public record LoadPlan(Population population, TrafficPlan traffic, int threads, int connections, boolean spin) {}
