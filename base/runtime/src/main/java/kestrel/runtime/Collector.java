package kestrel.runtime;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** Asks for a full collection. The processes' options turn {@link System#gc} off, since libraries call it too. */
public final class Collector {
    /** Only every fourth time does the serial collector also clear the start of the heap, where a process's first state lies. */
    private static final int PASSES = 4;

    private Collector() {}

    public static void collectAll() {
        for (int pass = 0; pass < PASSES; pass++) {
            collectOnce();
        }
    }

    private static void collectOnce() {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcRun", null, null);
        } catch (JMException _) {
            // Not HotSpot.
            System.gc();
        }
    }
}
