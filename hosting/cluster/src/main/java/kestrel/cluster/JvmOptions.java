package kestrel.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;

/** The JVM options that each process starts with. They are written to the cluster's folder, where they can be edited. */
public final class JvmOptions {
    /** More matching processes than this each have little to do. */
    private static final int FEW_PROCESSES = 8;

    /** The launcher looks for this line too. */
    private static final String LIGHT_CACHE = "-Dkestrel.light=true";

    private static final String ONE_OF_MANY = """
            # This process is one of many. Less inlining costs it a few percent of its speed, and saves three quarters of
            # the compiler's work, which would otherwise take every core for seconds when they all start together.
            -XX:InlineSmallCode=700
            -XX:FreqInlineSize=80
            -XX:MaxInlineLevel=6
            # With the light start-up cache, a method keeps its quickly compiled code for about a million calls. So the
            # optimising compiler works only for busy shards, and not all at once.
            %s
            -XX:+UnlockDiagnosticVMOptions
            -XX:Tier2ProfileDelayFactor=500
            # Code that the cache does not know to be hot mostly runs only at a start, and is not worth compiling.
            -XX:Tier3InvocationThreshold=2000
            -XX:Tier3MinInvocationThreshold=1000
            -XX:Tier3CompileThreshold=20000
            # Nor is the JDK's code that opens jars and links classes worth optimising, though it runs thousands of times.
            -XX:Tier4InvocationThreshold=50000
            -XX:Tier4MinInvocationThreshold=6000
            -XX:Tier4CompileThreshold=150000
            -XX:Tier4BackEdgeThreshold=400000
            # A tiny method is optimised the first time that it reports its calls, whatever the thresholds. So reports are rare.
            -XX:Tier2InvokeNotifyFreqLog=16
            -XX:Tier2BackedgeNotifyFreqLog=17
            -XX:Tier3InvokeNotifyFreqLog=13
            # Netty would otherwise load the flight recorder.
            -Dio.netty.jfr.enabled=false
            """.formatted(LIGHT_CACHE);

    private static final String NO_SPECULATION = """
            # Nor may it guess that a value is never null, as it often is in a new leader's first turns.
            -XX:+UnlockExperimentalVMOptions
            -XX:PerMethodSpecTrapLimit=0
            """;

    private static final String READY_FOR_A_CROWD = """
            # The code that admits a client runs too seldom to count as hot, until thousands come from a gateway that has failed.
            -XX:CompileCommand=quiet
            -XX:CompileCommand=CompileThresholdScaling,kestrel.gateway.*::*,0.1
            """;

    /** See journal/fair-turns.md. */
    private static final String QUICKLY_COMPILED = """
            # The APIs have much code, which runs at half its speed until it is optimised. Less inlining halves that time.
            -XX:InlineSmallCode=1000
            -XX:FreqInlineSize=150
            """;

    private static final String NO_TRAPS = """
            # The compiler would drop branches that have not been taken yet. The first snapshot or failover would
            # then send the hottest code back to the interpreter for a few hundred milliseconds.
            -XX:PerMethodTrapLimit=0
            -XX:PerBytecodeTrapLimit=0
            """;

    private static final String ONE_TRAP = """
            # The compiler may drop branches that have not been taken yet, but only until it has once been wrong in that
            # method, which the warm-up's failovers see to. Never letting it would cost FIX an eighth more for each request.
            -XX:PerMethodTrapLimit=1
            -XX:PerBytecodeTrapLimit=1
            """;

    private static final String SERIAL_COLLECTOR = """
            # State lives for ever in large arrays, and little else is allocated. So large arrays go straight to the old
            # generation, and only a small young generation is ever collected.
            -XX:+UseSerialGC
            # A pause costs about a millisecond even when nothing survives it, so pauses should be rare.
            -Xmn%s
            -XX:PretenureSizeThreshold=64k
            -XX:MaxTenuringThreshold=1
            """;

    /** See journal/crowds.md. */
    private static final String CONCURRENT_COLLECTOR = """
            # A connection is dozens of small objects, and the APIs make more for each message. A collector that stops the
            # process to copy them takes tens of milliseconds among thousands of connections. This one works beside it.
            -XX:+UseShenandoahGC
            -XX:ConcGCThreads=1
            -XX:ParallelGCThreads=2
            # It starts whenever this percentage of the heap has been allocated, so the rest is never touched.
            -XX:+UnlockExperimentalVMOptions
            -XX:ShenandoahGCHeuristics=compact
            -XX:ShenandoahAllocationThreshold=3
            -XX:ShenandoahGuaranteedGCInterval=0
            # Memory that went back to the system would have to be faulted in again.
            -XX:-ShenandoahUncommit
            """;

    /** The JDK's code that generates classes. */
    private static final List<String> HOT_WITHOUT_A_CACHE = List.of(
            "jdk.internal.classfile.",
            "java.lang.classfile.",
            "jdk.internal.constant.",
            "java.lang.constant.",
            "java.lang.invoke.MethodType",
            "java.lang.invoke.LambdaForm$Name",
            "java.lang.invoke.MemberName",
            "sun.invoke.");

    /** A rehearsal is short, so it takes fewer calls for these to count as hot. */
    private static final List<String> RUN_EVERY_TURN =
            List.of("kestrel.", "io.netty.", "java.util.concurrent.", "java.util.stream.");

    private JvmOptions() {}

    static String of(Role role, List<ProcessSpec> members) {
        return of(role)
                + (role == Role.GATEWAY ? ONE_TRAP + QUICKLY_COMPILED + READY_FOR_A_CROWD : NO_TRAPS)
                + (role == Role.FUNDS ? NO_SPECULATION : "")
                + (isOneOfMany(role, members) ? ONE_OF_MANY : "");
    }

    /** Whether a process of this role puts off the optimising compiler. */
    public static boolean isOneOfMany(Role role, List<ProcessSpec> members) {
        long alike = members.stream().filter(member -> member.role() == role).count();
        return role == Role.MATCHING && alike > FEW_PROCESSES;
    }

    /** For the JVM that records the light cache, and writes it to this file when it ends. */
    public static List<String> toRecordLight(Path cache) {
        List<String> options = new ArrayList<>(List.of("-XX:AOTCacheOutput=" + cache, "-XX:+UseSerialGC", "-Xmx1g"));
        ONE_OF_MANY.lines().filter(line -> line.startsWith("-")).forEach(options::add);
        // A cache that has never seen the optimising compiler puts it off.
        options.addAll(List.of("-XX:TieredStopAtLevel=3", "-XX:CompileCommand=quiet"));
        HOT_WITHOUT_A_CACHE.forEach(classes -> options.add("-XX:CompileCommand=exclude," + classes + "*::*"));
        RUN_EVERY_TURN.forEach(
                classes -> options.add("-XX:CompileCommand=CompileThresholdScaling," + classes + "*::*,0.1"));
        return options;
    }

    /** The start-up cache that a process's options ask for, given the usual one. */
    static String cache(Path options, String usual) {
        String light = usual + ".light";
        try {
            boolean wanted =
                    Files.exists(options) && Files.readAllLines(options).contains(LIGHT_CACHE);
            return wanted && Files.exists(Path.of(light)) ? light : usual;
        } catch (IOException e) {
            throw CommandException.cannot("read", options, e);
        }
    }

    /** Some vendors build their JDK without it. Gateways then have the serial collector, and its pauses. */
    private static boolean hasShenandoah() {
        try {
            var _ = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("ShenandoahGCMode");
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static String of(Role role) {
        // Each GiB that the heap may reach costs 4 MiB of tables at once. These sizes hold all that funds' limits
        // admit, even with every order on one shard and at a price of its own.
        boolean holdsAccounts = role == Role.FUNDS || role == Role.SETTLEMENT || role == Role.SPARE;
        String heap = holdsAccounts ? "25g" : role == Role.MATCHING ? "15g" : "6g";
        String collector = role != Role.GATEWAY
                ? SERIAL_COLLECTOR.formatted("24m")
                : hasShenandoah() ? CONCURRENT_COLLECTOR : SERIAL_COLLECTOR.formatted("192m");
        int compilers = role == Role.FUNDS || role == Role.SETTLEMENT ? 4 : role == Role.GATEWAY ? 3 : 2;
        return collector + """
                # The heap is reserved at its full size, which costs nothing until it is touched.
                -XX:InitialRAMPercentage=75
                -XX:MaxRAMPercentage=75
                -XX:ErgoHeapSizeLimit=%s
                -XX:TLABSize=64k
                -XX:-ResizeTLAB
                # Loading classes must never cause a full collection.
                -XX:MetaspaceSize=256m
                -XX:+DisableExplicitGC
                -XX:+UseTransparentHugePages
                -XX:CICompilerCount=%s
                # The JVM's counters are a mapped file, which can stall a pause behind the disk.
                -XX:-UsePerfData
                -XX:+ExitOnOutOfMemoryError
                # Netty would otherwise make an object for each read and write, and generate code to allocate its buffers.
                --sun-misc-unsafe-memory-access=allow
                """.formatted(heap, compilers);
    }
}
