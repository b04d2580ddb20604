package kestrel.bench.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.checker.CheckerShare;
import kestrel.checker.spread.Route;
import kestrel.checker.spread.Share;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.observer.Terms;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** One machine's share of a run's check. It takes its streams on a free port. */
public final class CheckerHost implements AutoCloseable {
    /** Every stream is opened at about the same moment. */
    private static final int WAITING_CONNECTIONS = 4096;

    private final String secret;
    private final ServerSocket server;
    private final Map<Route, CompletableFuture<Line>> arrivals = new ConcurrentHashMap<>();
    private @Nullable RecordLines outlets;
    private @Nullable Share share;

    CheckerHost(String host, String secret) {
        this.secret = secret;
        try {
            server = new ServerSocket(0, WAITING_CONNECTIONS, InetAddress.getByName(host));
        } catch (IOException e) {
            throw new CommandException("the checker cannot listen on " + host + ": " + e, e);
        }
        Thread.ofPlatform().name("check-listener").daemon().start(this::listen);
    }

    /** Waits for the director to listen, and serves one run. It stops when the run ends, or when its director is lost. */
    public static void serve(ClusterFolder folder, Address director) {
        String secret = folder.spec().secret().get().newest();
        try (Membership membership = new Membership(director, secret, Member.Job.CHECKER);
                CheckerHost host = new CheckerHost(membership.ownHost(), secret)) {
            membership.serve((command, question, answer) -> host.obey(command, question, answer, director), () -> {});
        }
    }

    Address address() {
        return new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    Share start(Listing listing, CheckPlan plan, int number) {
        outlets = new RecordLines(plan, secret);
        share = new CheckerShare(Terms.pairs(listing), plan.division(), number, this::awaitStream, outlets);
        return share;
    }

    @Override
    public void close() {
        try {
            server.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (outlets != null) {
            outlets.close();
        }
        for (CompletableFuture<Line> arrival : arrivals.values()) {
            arrival.cancel(false);
            var _ = arrival.thenAccept(Line::close);
        }
    }

    private void obey(Command command, Decoder question, Encoder answer, Address director) {
        switch (command) {
            case OFFER_TO_CHECK ->
                answer.text(address().toString()).varint(Runtime.getRuntime().availableProcessors());
            case CHECK ->
                start(Listing.read(Decoder.of(question.blob())), CheckPlan.read(question, director), question.count());
            case CHECK_STATUS -> {
                Share.Status status = Objects.requireNonNull(share).status();
                answer.i64(status.tick()).i64(status.violations());
            }
            case TALLY -> answer.blob(Objects.requireNonNull(share).tally().toBytes());
            default -> throw new IllegalArgumentException("a checker cannot " + command);
        }
    }

    private InputStream awaitStream(Route route) throws IOException {
        CompletableFuture<Line> arrival = arrivalOf(route);
        if (server.isClosed()) {
            throw new IOException("the checker has stopped");
        }
        return arrival.join().input();
    }

    private CompletableFuture<Line> arrivalOf(Route route) {
        return arrivals.computeIfAbsent(route, _ -> new CompletableFuture<>());
    }

    private void listen() {
        try {
            while (true) {
                Socket socket = server.accept();
                Thread.ofPlatform().name("check-greeter").daemon().start(() -> admit(socket));
            }
        } catch (IOException e) {
            // The stages that still wait for a stream fail with it.
            arrivals.values().forEach(arrival -> arrival.completeExceptionally(e));
        }
    }

    private void admit(Socket socket) {
        try {
            Line line = Line.greet(socket, secret, true);
            Decoder name = line.receiveShort();
            // A stream is silent for as long as another holds its writer up. The director notices a lost machine.
            line.patience(Duration.ZERO);
            if (!arrivalOf(new Route(name.code(Route.Kind.values()), name.count(), name.count()))
                    .complete(line)) {
                line.close();
            }
        } catch (IOException | MalformedException e) {
            Progress.say("turned away " + socket.getInetAddress().getHostAddress() + ": " + e.getMessage());
        }
    }
}
