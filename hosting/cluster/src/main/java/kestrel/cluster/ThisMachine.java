package kestrel.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import org.jspecify.annotations.Nullable;

/** Which of a cluster's processes belong on this machine, and what sharing its cores and memory means for them. */
public final class ThisMachine {
    private static final int MAX_CROWDING = 10;
    private static final Map<String, Boolean> IS_HERE = new ConcurrentHashMap<>();

    /** About 80 million requests. A long bench writes 3 GB a minute, and must not fill the disk. */
    private static final long TEST_ARCHIVE_BYTES = 2L << 30;

    private ThisMachine() {}

    public static boolean hosts(ProcessSpec member) {
        return has(member.address().host());
    }

    static boolean has(String host) {
        return IS_HERE.computeIfAbsent(host, ThisMachine::isHere);
    }

    public static List<ProcessSpec> members(ClusterFolder folder) {
        return folder.members().stream().filter(ThisMachine::hosts).toList();
    }

    /** Processes to a core, from 1. Counts those on loopback, since looking up every host would slow each start. */
    static int crowding(ClusterFile file) {
        long processes = file.members().stream()
                .filter(member -> member.address().isLoopback())
                .count();
        return Math.clamp(processes / Runtime.getRuntime().availableProcessors(), 1, MAX_CROWDING);
    }

    /** Fills in what the cluster file leaves open, for a process or, with null, for a tool. */
    static Tuning tune(ClusterFile file, @Nullable ProcessSpec process) {
        Tuning tuning = file.tuning();
        // A host's memory is divided for tables. A gateway has none, and would be left too little for its clients.
        if (process != null && process.role() != Role.GATEWAY && tuning.get(Setting.MEMORY_BYTES) == 0) {
            tuning = tuning.with(Setting.MEMORY_BYTES, MemoryShares.ofThisHost(process, file.members()));
        }
        if (file.test() && !tuning.overrides().containsKey(Setting.ARCHIVE_FUNDS_BYTES)) {
            tuning = tuning.with(Setting.ARCHIVE_FUNDS_BYTES, TEST_ARCHIVE_BYTES);
        }
        // A process that waits for a core looks dead.
        for (Setting setting : List.of(Setting.FAILURE_TIMEOUT_MS, Setting.LINK_TIMEOUT_MS)) {
            if (!tuning.overrides().containsKey(setting)) {
                tuning = tuning.with(setting, tuning.get(setting) * crowding(file));
            }
        }
        return tuning;
    }

    private static boolean isHere(String host) {
        try {
            for (InetAddress address : InetAddress.getAllByName(host)) {
                if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }
}
