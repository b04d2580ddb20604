package kestrel.cluster;

import kestrel.pipeline.Role;

/** The JVM options that each process starts with. They are written to the cluster's folder, where they can be edited. */
final class JvmOptions {
    private JvmOptions() {}

    static String of(Role role) {
        // Each GiB that the heap may reach costs 4 MiB of tables at once. These sizes hold all that funds' limits
        // admit, even with every order on one shard and at a price of its own.
        boolean holdsAccounts = role == Role.FUNDS || role == Role.SETTLEMENT || role == Role.SPARE;
        return """
                # State lives for ever in large arrays, and little else is allocated. So the heap is reserved at its full
                # size, which costs nothing until it is touched, large arrays go straight to the old generation, and only
                # a small young generation is ever collected.
                -XX:+UseSerialGC
                -XX:InitialRAMPercentage=75
                -XX:MaxRAMPercentage=75
                -XX:ErgoHeapSizeLimit=%s
                # A pause costs about a millisecond even when nothing survives it, so pauses should be rare.
                -Xmn24m
                -XX:PretenureSizeThreshold=64k
                -XX:TLABSize=64k
                -XX:-ResizeTLAB
                -XX:MaxTenuringThreshold=1
                # Loading classes must never cause a full collection.
                -XX:MetaspaceSize=256m
                -XX:+DisableExplicitGC
                # Huge pages speed up random access, but the first touch of one can stall a thread for milliseconds.
                -XX:%sUseTransparentHugePages
                -XX:CICompilerCount=2
                # The JVM's counters are a mapped file, which can stall a pause behind the disk.
                -XX:-UsePerfData
                -XX:+ExitOnOutOfMemoryError
                """.formatted(holdsAccounts ? "22g" : "6g", role == Role.SETTLEMENT ? "+" : "-");
    }
}
