package kestrel.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import kestrel.audit.Ledger;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.cluster.LocalProcesses;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.SitesView;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerTrade;
import org.jspecify.annotations.Nullable;

/** The running test cluster that a run sends to. All but its processes and their output work from any host. */
public final class Target {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration STATUS_PATIENCE = Duration.ofMillis(250);

    private volatile Cluster cluster;
    private volatile @Nullable Cluster standby;
    private final Credential operator;
    private final Listing listing;
    private @Nullable OtherRelease upgradedTo;
    private boolean mayBePromoted;

    public Target(Cluster cluster) {
        this.cluster = cluster;
        if (!folder().file().test()) {
            throw new CommandException(folder().path()
                    + " is not a test cluster, and a run would make up money and cancel every open order");
        }
        operator = folder().operator();
        ClientOptions options = clientOptions().apply(0).accounts(Accounts.none());
        try (BlockingClient client = BlockingClient.connect(options, CONNECT_TIMEOUT, _ -> {})) {
            listing = client.markets().listing();
            client.endSession();
        } catch (ClientException e) {
            throw new CommandException("cannot use the cluster in " + folder().path() + ": " + e.getMessage(), e);
        }
    }

    public ClusterFolder folder() {
        return cluster.folder();
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Clients that are made from now on list its gateways too. */
    public void addStandby(Cluster second) {
        standby = second;
    }

    /** As {@link #addStandby}, for a standby that an operator may promote while the traffic runs. */
    public void expectPromotionOf(Cluster second) {
        if (second.sites().filter(SitesView::isStandby).isEmpty()) {
            throw new CommandException(second.folder().path() + " is not a running standby");
        }
        addStandby(second);
        mayBePromoted = true;
    }

    /** Moves to such a standby, if it has been promoted. */
    void followPromotion() {
        if (mayBePromoted && standby().sites().filter(view -> !view.isStandby()).isPresent()) {
            Progress.say("the standby has been promoted, so the closing checks read it");
            mayBePromoted = false;
            moveToStandby();
        }
    }

    public Cluster standby() {
        return Objects.requireNonNull(standby);
    }

    /** For a standby that has been promoted. */
    public void moveToStandby() {
        cluster = standby();
        standby = null;
    }

    public LocalProcesses processes() {
        return cluster.processes();
    }

    public Listing listing() {
        return listing;
    }

    public ApiEndpoints entrance(ApiKind api) {
        List<ProcessSpec> gateways = new ArrayList<>(folder().members(Role.GATEWAY));
        if (standby != null) {
            gateways.addAll(standby().folder().members(Role.GATEWAY));
        }
        return new ApiEndpoints(api, folder(), gateways, listing);
    }

    /** Leaves out the processes that do not answer promptly. */
    public Map<String, ProcessStatus> statuses(Collection<String> names) {
        Map<String, ProcessStatus> statuses = new HashMap<>();
        for (ProcessState state : cluster.status(names, STATUS_PATIENCE)) {
            if (state.status() != null) {
                statuses.put(state.name(), state.status());
            }
        }
        return statuses;
    }

    /** The notes that a process of this machine has written. */
    public String output(String process) {
        return output(folder(), process);
    }

    public static String output(ClusterFolder site, String process) {
        Path file = site.outputFile(process);
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        }
    }

    /** A sentence for each process that this JVM started, and that ended without this JVM killing it. */
    public List<String> unexpectedExits() {
        return folder().names().stream()
                .flatMap(name -> processes().exitCause(name).map(cause -> name + " stopped: " + cause).stream())
                .toList();
    }

    /** Makes a client's options, with the gateways rotated by the number that it is given. */
    public IntFunction<ClientOptions> clientOptions() {
        return index -> clientOptions(operator, index);
    }

    public ClientOptions clientOptions(Credential key, int index) {
        List<Address> otherSite =
                standby == null ? List.of() : gatewaysOf(standby().folder(), index);
        return folder().clientOptions(key, gatewaysOf(folder(), index), otherSite);
    }

    private static List<Address> gatewaysOf(ClusterFolder site, int client) {
        return GatewayOrder.of(site.gateways(), site.spec().partitions(), client);
    }

    /** From now on only clients of this release are served, so that one's tools read the ledger and audit. */
    public void upgradedTo(OtherRelease release) {
        upgradedTo = release;
    }

    public boolean isUpgraded() {
        return upgradedTo != null;
    }

    void readTrades(Consumer<LedgerTrade> sink) {
        if (upgradedTo != null) {
            upgradedTo.readTrades(folder(), listing, sink);
            return;
        }
        try (Ledger ledger = new Ledger(folder().reload().spec())) {
            ledger.forEachTrade((_, trade) -> sink.accept(trade));
        }
    }

    /** Returns what the audit found wrong. Processes that are away are not that, since faults may be under way. */
    public List<String> audit() {
        if (upgradedTo == null) {
            return ClosingAudit.run(folder());
        }
        List<String> problems = new ArrayList<>(upgradedTo.audit(folder()));
        if (standby != null) {
            upgradedTo.audit(standby().folder()).forEach(problem -> problems.add("at the standby, " + problem));
        }
        return problems;
    }
}
