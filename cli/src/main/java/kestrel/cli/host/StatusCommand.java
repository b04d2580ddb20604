package kestrel.cli.host;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import kestrel.cli.options.DirOption;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.DrillMark;
import kestrel.cluster.ProcessState;
import kestrel.cluster.SitesView;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "status", description = "Shows the state of every process.")
public final class StatusCommand implements Runnable {
    private static final String ROW = "%-14s %-11s %-11s %-8s %-21s %s";

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Print one line of JSON, with each log's positions too.")
    boolean json;

    @Override
    public void run() {
        try (Cluster cluster = new Cluster(dir.open())) {
            List<ProcessState> states = cluster.status();
            Map<String, Long> auctions = cluster.auctions(states.stream()
                    .filter(state -> state.status() != null)
                    .map(ProcessState::name)
                    .toList());
            Optional<SitesView> sites =
                    cluster.sites().filter(view -> !view.sentences().isEmpty());
            System.out.println(
                    json
                            ? json(cluster.folder(), states, auctions, sites)
                            : table(states)
                                    + deadEnds(states)
                                    + lines(states, ProcessState::waits)
                                    + lines(states, ProcessState::holes)
                                    + degradation(states)
                                    + releases(states)
                                    + (DrillMark.isSet(cluster.folder())
                                            ? "\n\nthis venue is a drill, and nobody may pay its withdrawals"
                                            : "")
                                    + auctions(auctions)
                                    + sites.map(view -> "\n\n" + String.join("\n", view.sentences()))
                                            .orElse("")
                                    + apis(cluster.folder()));
        }
    }

    public static String table(List<ProcessState> states) {
        return ROW.formatted("NAME", "ROLE", "STATE", "PID", "ADDRESS", "RUNS") + "\n"
                + states.stream().map(StatusCommand::row).collect(Collectors.joining("\n"));
    }

    private static String degradation(List<ProcessState> states) {
        StringBuilder lines = new StringBuilder();
        for (ProcessState state : states) {
            Degradation degradation = state.degradation();
            if (degradation != null) {
                lines.append("\n").append(state.name()).append(" is degraded: ").append(degradation.describe());
            }
        }
        return lines.isEmpty() ? "" : "\n" + lines;
    }

    /** Only while they differ, as in the middle of an upgrade. */
    private static String releases(List<ProcessState> states) {
        Map<String, List<String>> byRelease = new TreeMap<>();
        for (ProcessState state : states) {
            if (state.status() != null) {
                byRelease
                        .computeIfAbsent(state.status().release().name(), _ -> new ArrayList<>())
                        .add(state.name());
            }
        }
        StringBuilder lines = new StringBuilder("\n");
        byRelease.forEach((release, names) -> lines.append("\nrelease " + release + ": " + String.join(" ", names)));
        return byRelease.size() > 1 ? lines.toString() : "";
    }

    private static String auctions(Map<String, Long> auctions) {
        StringBuilder lines = new StringBuilder();
        auctions.forEach((pair, endsAt) -> lines.append("\n" + pair + " is in an auction")
                .append(
                        endsAt == 0
                                ? ""
                                : ": its breaker has paused it until "
                                        + Instant.EPOCH.plus(endsAt, ChronoUnit.MICROS)));
        return lines.isEmpty() ? "" : "\n" + lines;
    }

    private static String deadEnds(List<ProcessState> states) {
        return states.stream()
                .flatMap(state ->
                        state.deadEnds().stream().map(service -> "\n" + state.name() + ": " + service.deadEnd()))
                .collect(Collectors.joining());
    }

    private static String lines(List<ProcessState> states, Function<ProcessState, List<String>> sentences) {
        return states.stream()
                .flatMap(state -> sentences.apply(state).stream())
                .map(sentence -> "\n" + sentence)
                .collect(Collectors.joining());
    }

    private static String apis(ClusterFolder folder) {
        StringBuilder lines = new StringBuilder("\n");
        for (ProcessSpec gateway : folder.members(Role.GATEWAY)) {
            lines.append("\n").append(gateway.name()).append("  binary ").append(gateway.clientAddress());
            endpoints(folder, gateway).forEach((name, endpoint) -> lines.append("  " + name + " " + endpoint));
        }
        return lines.toString();
    }

    private static Map<String, String> endpoints(ClusterFolder folder, ProcessSpec process) {
        Endpoints endpoints = process.endpoints();
        Map<String, String> named = new LinkedHashMap<>();
        if (endpoints.fix() != null) {
            named.put("fix", endpoints.fix().toString());
        }
        if (endpoints.http() != null) {
            named.put("http", folder.url(endpoints.http()));
        }
        if (endpoints.metrics() != null) {
            named.put("metrics", folder.url(endpoints.metrics()) + "/metrics");
        }
        return named;
    }

    private static String row(ProcessState state) {
        String shards = state.shards().size() > 4
                ? state.shards().size() + " shards"
                : state.shards().stream().map(shard -> "shard-" + shard).collect(Collectors.joining(" "));
        return ROW.formatted(
                        state.name(),
                        state.spec().roleName(),
                        Words.of(state.health()),
                        state.pid().isPresent() ? String.valueOf(state.pid().getAsLong()) : "-",
                        state.spec().address(),
                        ((state.isLeader() ? "leader" : shards)
                                        + (state.isWarming() ? " (warming up)" : "")
                                        + (state.isUnproven() ? " (not yet whole)" : ""))
                                .strip())
                .stripTrailing();
    }

    private static String json(
            ClusterFolder folder, List<ProcessState> states, Map<String, Long> auctions, Optional<SitesView> sites) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        ArrayNode processes = root.putArray("processes");
        for (ProcessState state : states) {
            ObjectNode process = processes
                    .addObject()
                    .put("name", state.name())
                    .put("role", Words.of(state.spec().role()))
                    .putNull("pid")
                    .put("state", Words.of(state.health()))
                    .put("data_dir", folder.dataDir(state.name()).toString())
                    .put("leader", state.isLeader())
                    .put("warming", state.isWarming())
                    .put("address", state.spec().address().toString())
                    .put("zone", state.spec().zone())
                    .put(
                            "release",
                            state.status() == null
                                    ? null
                                    : state.status().release().name());
            if (state.spec().keepsOrderLog()) {
                process.putNull("partition");
            } else if (state.spec().role() == Role.FUNDS) {
                process.put("partition", state.spec().partition());
            }
            Degradation degradation = state.degradation();
            process.put("sick", degradation == null ? null : Words.of(degradation));
            state.pid().ifPresent(pid -> process.put("pid", pid));
            state.shards().forEach(process.putArray("shards")::add);
            if (state.spec().clientAddress() != null) {
                process.put("client_address", state.spec().clientAddress().toString());
            }
            endpoints(folder, state.spec()).forEach(process.putObject("endpoints")::put);
            ProcessStatus status = state.status();
            if (status != null) {
                ArrayNode services =
                        process.put("disk_bytes", status.diskBytes()).putArray("services");
                status.services().forEach(service -> describe(service, services.addObject()));
            }
        }
        ArrayNode collecting = root.putArray("auctions");
        auctions.forEach((pair, endsAt) ->
                collecting.addObject().put("pair", pair).put("paused_until_us", endsAt == 0 ? null : endsAt));
        root.put("drill", DrillMark.isSet(folder));
        root.set("standby", sites.map(StandbyCommand::json).orElse(null));
        return root.toString();
    }

    private static void describe(ServiceStatus service, ObjectNode into) {
        into.put("name", service.service())
                .put("live", service.live())
                .put("whole", service.whole())
                .put("hole", service.integrity().isHole() ? service.integrity().describe(service.service()) : null)
                .put("dead_end", service.deadEnd().isEmpty() ? null : service.deadEnd())
                .put("waits_for", service.waitsFor().isEmpty() ? null : service.waitsFor())
                .put("log_start", service.start())
                .put("log_end", service.end())
                .put("snapshots", service.snapshots().size())
                .put("loaded_snapshot_at", service.loadedAt())
                .put("regenerated_bytes", service.regeneratedBytes());
    }
}
