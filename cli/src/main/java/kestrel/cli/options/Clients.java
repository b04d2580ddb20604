package kestrel.cli.options;

import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.audit.History;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.cluster.LocalProcesses;
import kestrel.cluster.Ports;
import kestrel.cluster.Progress;
import kestrel.cluster.SitesView;
import kestrel.protocol.client.Accounts;

/** Short sessions for commands that read, or move money. */
public final class Clients {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

    /** Long enough for a process that has just been started to show itself. */
    private static final Duration DOWN_TIMEOUT = Duration.ofSeconds(3);

    /** After this, a site that was made as a standby is asked whether it still is one. */
    private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(1);

    private Clients() {}

    public static <T> T with(ClusterFolder folder, Credential key, Function<BlockingClient, T> work) {
        try (BlockingClient client = connect(folder, key)) {
            T result = work.apply(client);
            client.endSession();
            return result;
        } catch (ClientException e) {
            if (e.timedOut()) {
                // A standby that is away is the one cause that shows nowhere at this site.
                sites(folder).ifPresent(view -> view.sentences().forEach(Progress::say));
            }
            throw e;
        }
    }

    public static void run(ClusterFolder folder, Credential key, Consumer<BlockingClient> work) {
        with(folder, key, client -> {
            work.accept(client);
            return true;
        });
    }

    /** Makes a call whose answer may never come, and returns whether one did in time, be it a refusal. */
    public static boolean isAnsweredWithin(
            ClusterFolder folder, Credential key, Duration patience, Consumer<BlockingClient> call) {
        try (BlockingClient client =
                BlockingClient.connect(options(folder, key).callTimeout(patience), CONNECT_TIMEOUT, _ -> {})) {
            try {
                call.accept(client);
                return true;
            } catch (ClientException e) {
                return !e.timedOut();
            }
        }
    }

    public static History history(ClusterFolder folder) {
        if (isDown(folder)) {
            // It may be about to start, and if not, this says so soon.
            run(folder, folder.operator(), _ -> {});
        }
        return new History(folder.spec());
    }

    private static BlockingClient connect(ClusterFolder folder, Credential key) {
        if (folder.file().site() > 0) {
            try {
                return connect(folder, key, STANDBY_TIMEOUT);
            } catch (CommandException _) {
                refuseStandby(folder);
            }
        }
        if (isDown(folder)) {
            try {
                return connect(folder, key, DOWN_TIMEOUT);
            } catch (CommandException e) {
                if (isDown(folder)) {
                    throw e;
                }
            }
        }
        return connect(folder, key, CONNECT_TIMEOUT);
    }

    private static ClientOptions options(ClusterFolder folder, Credential key) {
        return folder.clientOptions(key, 0).accounts(Accounts.none());
    }

    /** The locks show only what runs from this very folder, and not from a copy of it. */
    private static boolean isDown(ClusterFolder folder) {
        return new LocalProcesses(folder).isAllDown()
                && folder.gateways().stream().noneMatch(Ports::isListening);
    }

    private static void refuseStandby(ClusterFolder folder) {
        if (sites(folder)
                .filter(view -> view.isStandby() && !view.isBeingPromoted())
                .isPresent()) {
            throw new CommandException(SitesView.ONLY_FOLLOWS);
        }
    }

    private static Optional<SitesView> sites(ClusterFolder folder) {
        if (Files.notExists(folder.credentialFile("cluster"))) {
            return Optional.empty();
        }
        try (Cluster cluster = new Cluster(folder)) {
            return cluster.sites();
        }
    }

    private static BlockingClient connect(ClusterFolder folder, Credential key, Duration timeout) {
        try {
            return BlockingClient.connect(options(folder, key), timeout, _ -> {});
        } catch (ClientException e) {
            String hint = e.timedOut() ? "; is it up?" : "";
            throw new CommandException("cannot use the cluster in " + folder.path() + ": " + e.getMessage() + hint, e);
        }
    }
}
