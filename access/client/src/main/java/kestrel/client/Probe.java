package kestrel.client;

import java.util.*;

/** Throwaway: when each client passed each step of its first move. */
final class Probe {
    static final String[] NAMES = {"waits", "lost", "dialled", "open", "welcome", "attached", "report"};
    static final List<Probe> ALL = Collections.synchronizedList(new ArrayList<>());
    final long[] at = new long[NAMES.length];

    static {
        String file = System.getenv("PROBE_OUT");
        if (file != null) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                if (ALL.size() < 500) return;
                StringBuilder out = new StringBuilder();
                for (Probe p : List.copyOf(ALL)) {
                    for (long t : p.at) out.append(t).append(' ');
                    out.append('\n');
                }
                try {
                    java.nio.file.Files.writeString(java.nio.file.Path.of(file), out);
                } catch (java.io.IOException e) {
                    throw new IllegalStateException(e);
                }
            }));
        }
    }

    void waiting(boolean is) {
        if (!is && at[1] == 0) at[0] = 0;
        else if (is && at[0] == 0 && at[4] == 0) at[0] = System.nanoTime();
    }

    void mark(int step) {
        if (at[step] == 0 && (step == 1 || at[step - 1] != 0)) {
            at[step] = System.nanoTime();
            if (step == 1) ALL.add(this);
        }
    }
}
