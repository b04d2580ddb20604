package kestrel.bench.chaos;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.bench.Target;
import kestrel.cluster.ClusterFolder;

/**
 * Detects unplanned crashes during a rolling upgrade, by counting the starts in each process's output against those
 * expected. {@code restart} also starts a process that has crashed, so only the count shows that one did.
 */
final class Starts {
    private final ClusterFolder folder;
    private final Map<String, Long> expected = new TreeMap<>();

    Starts(ClusterFolder folder) {
        this.folder = folder;
        folder.names().forEach(name -> expected.put(name, count(name)));
    }

    void expect(String name) {
        expected.merge(name, 1L, Long::sum);
    }

    List<String> surprises() {
        return expected.entrySet().stream()
                .filter(starts -> count(starts.getKey()) != starts.getValue())
                .map(starts ->
                        starts.getKey() + " started " + count(starts.getKey()) + " times, and not " + starts.getValue())
                .toList();
    }

    private long count(String name) {
        return Target.output(folder, name)
                .lines()
                .filter(note -> note.contains(name + " starts as pid "))
                .count();
    }
}
