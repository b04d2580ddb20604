package kestrel.system;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes, disks and links that fail. */
@Timeout(900)
class ChaosFaultsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "random, faults",
        "kill-gateway --door all, reconnects",
        "kill-funds-leader --door all, faults",
        "kill-gateway --door http, reconnects",
        "kill-funds-leader --door http, faults",
        "torn-tail-funds-leader, faults",
        "lose-zone --partitions 2, leaders_lost",
        "silent-failures-gateway, gateway_gap_ms reconnects",
        "lose-partition, others_longest_wait_ms",
        "old-disk-matching, faults",
        "lose-shard, rebuilt_shards",
        "wrong-elections, deposed_leaders",
        "cut-from-gateways, elections"
    })
    void theClusterKeepsItsPromisesThrough(String scenario, String figures) {
        CheckedRuns.chaos(scenario, figures);
    }
}
