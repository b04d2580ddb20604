package kestrel.cluster;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import kestrel.cluster.StatusProbe.Answers;
import kestrel.pipeline.spec.ProcessSpec;

/**
 * Tells a process that is slow to answer from one that is gone, by opening a TCP connection to its port. The kernel
 * accepts that for a running process, however busy it is.
 */
final class Listeners {
    private static final int CONNECT_MILLIS = 1000;

    private Listeners() {}

    /** Adds the answers of those that have given none, although something listens at their addresses. */
    static Answers askAgain(Answers first, List<ProcessSpec> processes, Function<List<String>, Answers> ask) {
        List<String> slow = among(processes.stream()
                .filter(process -> first.refusal() == null && !first.statuses().containsKey(process.name()))
                .map(process -> first.asked().find(process.name()).orElse(process))
                .toList());
        return slow.isEmpty() ? first : first.and(ask.apply(slow));
    }

    private static List<String> among(List<ProcessSpec> processes) {
        List<CompletableFuture<Boolean>> tries = processes.stream()
                .map(process -> CompletableFuture.supplyAsync(() -> listens(process), Thread.ofVirtual()::start))
                .toList();
        return IntStream.range(0, tries.size())
                .filter(i -> tries.get(i).join())
                .mapToObj(i -> processes.get(i).name())
                .toList();
    }

    /** Whether its machine says that nothing listens there. */
    static boolean refuses(ProcessSpec process) {
        return failureToConnect(process)
                .filter(ConnectException.class::isInstance)
                .isPresent();
    }

    private static boolean listens(ProcessSpec process) {
        return failureToConnect(process).isEmpty();
    }

    private static Optional<IOException> failureToConnect(ProcessSpec process) {
        try (Socket socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(
                            process.address().host(), process.address().port()),
                    CONNECT_MILLIS);
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }
}
