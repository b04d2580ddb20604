package kestrel.cluster;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import kestrel.cluster.StatusProbe.Answers;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import org.junit.jupiter.api.Test;

class ListenersTest {
    private static final ProcessStatus LIVE = new ProcessStatus(true, false, 0, 0, List.of(), null);

    @Test
    void aProcessThatIsOnlySlowIsAskedAgain() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket quick = new ServerSocket(0, 1, loopback);
                ServerSocket slow = new ServerSocket(0, 1, loopback);
                Socket gone = new Socket()) {
            gone.bind(new InetSocketAddress(loopback, 0));
            List<ProcessSpec> processes = List.of(
                    process("quick", quick.getLocalPort()),
                    process("slow", slow.getLocalPort()),
                    process("gone", gone.getLocalPort()));
            ClusterSpec spec = new ClusterSpec(1, "secret", processes, Tuning.DEFAULT);

            Answers all = Listeners.askAgain(answers(spec, List.of("quick")), processes, names -> answers(spec, names));

            assertThat(all.statuses()).containsOnlyKeys("quick", "slow");
        }
    }

    private static ProcessSpec process(String name, int port) {
        return new ProcessSpec(
                name, Role.FUNDS, new Address(InetAddress.getLoopbackAddress().getHostAddress(), port), 0, null);
    }

    private static Answers answers(ClusterSpec spec, List<String> names) {
        return new Answers(names.stream().collect(toMap(name -> name, _ -> LIVE)), spec, null, null);
    }
}
