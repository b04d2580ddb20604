package kestrel.peers.aeron;

import io.aeron.driver.MediaDriver;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.peers.Trial;
import kestrel.peers.Tuning;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/** What the members and the client agree on: settings, ports and ways of waiting. */
final class Setup {
    static final int MEMBERS = 3;
    /** The client's place after the members, for its ports and its driver. */
    static final int CLIENT = MEMBERS;

    /** A port that the driver picks from its process's range. */
    static final String ANY_PORT = "aeron:udp?endpoint=127.0.0.1:0";

    private static final int PORTS_EACH = 25;

    /** A member's fixed ports, in the order in which Aeron lists them. */
    enum Port {
        INGRESS,
        CONSENSUS,
        LOG,
        CATCH_UP,
        ARCHIVE
    }

    private final Trial trial;

    Setup(Trial trial) {
        this.trial = trial;
        Tuning.apply(trial, "aeron", trial.killLeader() ? "aeron-failover" : "aeron-patient");
    }

    String endpoint(int member, Port port) {
        return "127.0.0.1:" + (firstPort(member) + port.ordinal());
    }

    String members() {
        return IntStream.range(0, MEMBERS).mapToObj(this::member).collect(Collectors.joining("|"));
    }

    String ingressEndpoints() {
        return IntStream.range(0, MEMBERS)
                .mapToObj(member -> member + "=" + endpoint(member, Port.INGRESS))
                .collect(Collectors.joining(","));
    }

    MediaDriver.Context driver(int process) {
        return new MediaDriver.Context()
                .aeronDirectoryName(trial.memory().resolve("driver-" + process).toString())
                .receiverWildcardPortRange(
                        (firstPort(process) + Port.values().length) + " " + (firstPort(process + 1) - 1))
                .conductorIdleStrategy(parking())
                .senderIdleStrategy(onPath())
                .receiverIdleStrategy(onPath())
                .sharedNetworkIdleStrategy(onPath())
                .sharedIdleStrategy(onPath());
    }

    /** For the threads that a message passes through. */
    IdleStrategy onPath() {
        return trial.spin() ? new BusySpinIdleStrategy() : parking();
    }

    private static IdleStrategy parking() {
        return new BackoffIdleStrategy(
                Tuning.number("idle.spins"),
                Tuning.number("idle.yields"),
                Tuning.number("idle.min.park.nanos"),
                Tuning.number("idle.max.park.nanos"));
    }

    private String member(int member) {
        StringBuilder text = new StringBuilder().append(member);
        for (Port port : Port.values()) {
            text.append(',').append(endpoint(member, port));
        }
        return text.toString();
    }

    private int firstPort(int process) {
        return trial.basePort() + process * PORTS_EACH;
    }
}
