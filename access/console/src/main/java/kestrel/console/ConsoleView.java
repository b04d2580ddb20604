package kestrel.console;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Vitals.Reading;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Address;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;
import kestrel.protocol.operate.ListingRules;
import kestrel.replication.site.SiteStatus;
import kestrel.web.Json;

/** One round, as the page's JSON for one key. Counts are totals, from which the page makes rates. */
final class ConsoleView {
    private static final Vitals NOTHING = new Vitals();

    private enum State {
        LIVE,
        RECOVERING,
        /** Connected, but it did not answer in time. */
        SILENT,
        DOWN
    }

    private final StatusPoll round;
    private final Venue venue;
    private final Key key;
    private final Function<Address, String> urls;
    /** By funds partition: the latest time that any of its members has committed. */
    private final Map<String, Long> committedMicros = new HashMap<>();

    private final long frontierMicros;

    ConsoleView(StatusPoll round, Venue venue, Key key, Function<Address, String> urls) {
        this.key = key;
        this.round = round;
        this.venue = venue;
        this.urls = urls;
        for (ProcessSpec process : round.processes()) {
            if (process.role() == Role.FUNDS) {
                vitalsOf(process.name())
                        .all(Vital.SERVICE_WATERMARK_SECONDS)
                        .forEach(mark -> committedMicros.merge(mark.label(), mark.value(), Math::max));
            }
        }
        // A shard can go no further than its input.
        frontierMicros = committedMicros.getOrDefault(
                venue.listing().partitions() > 1 ? ServiceNames.ORDER : ServiceNames.funds(0), 0L);
    }

    void write(Json out) {
        out.number("asked_ms", round.askedMillis()).name("processes").array();
        round.processes().forEach(process -> writeProcess(process, out));
        out.endArray().name("shards").array();
        for (int shard = 0; shard < venue.listing().shards(); shard++) {
            out.object().flag("aside", venue.placement().asideFrom(shard) != 0);
            writeService(ServiceNames.shard(shard), venue.placement().twins().get(shard), out)
                    .endObject();
        }
        out.endArray().name("settlement").object();
        writeService(ServiceNames.SETTLEMENT, venue.placement().settlement(), out)
                .endObject();
        out.name("transfers").object();
        writeService(
                        ServiceNames.TRANSFERS,
                        venue.placement().twins().get(venue.listing().transferLane()),
                        out)
                .endObject();
        // The totals are of all accounts, and include the fee account's balances.
        boolean seesAssets = key.covers(0, Long.MAX_VALUE);
        out.flag("sees_assets", seesAssets);
        if (seesAssets) {
            writeAssets(out);
        }
        writeRestrictions(out);
        writeStandby(out);
    }

    /** Whether funds is in reach, and has no leader to give a lease. Otherwise this gateway is cut off, and others may serve. */
    boolean explainsMissingLease() {
        List<ProcessSpec> members = round.processes().stream()
                .filter(process ->
                        process.role() == Role.FUNDS && round.answers().containsKey(process.name()))
                .toList();
        long led = members.stream()
                .filter(member -> vitalsOf(member.name()).sum(Vital.FUNDS_LEADER) > 0)
                .mapToInt(ProcessSpec::partition)
                .filter(partition ->
                        partition >= 0 && partition < venue.listing().partitions())
                .distinct()
                .count();
        return !members.isEmpty() && (isStandby() || led < venue.listing().partitions());
    }

    /** Only which processes run and, at a standby, whether any of its members hears the live site. */
    void writeOutline(Json out) {
        out.text("outline", isStandby() ? "standby" : "no_leader");
        if (isStandby() && !round.sites().isEmpty()) {
            out.flag("live_site_silent", round.sites().values().stream().noneMatch(SiteStatus::hearsOtherSite));
        }
        out.name("processes").array();
        round.processes().forEach(process -> beginProcess(process, out).endObject());
        out.endArray();
    }

    private boolean isStandby() {
        return venue.sites().stage() == Sites.Stage.FOLLOWING;
    }

    private Json beginProcess(ProcessSpec process, Json out) {
        return out.object()
                .text("name", process.name())
                .word("role", process.role())
                .word("state", stateOf(process.name()));
    }

    /** Only a leader whose venue has a standby gives its figures. Of several, the worst counts. */
    private void writeStandby(Json out) {
        round.answers().entrySet().stream()
                .filter(member ->
                        !member.getValue().all(Vital.STANDBY_LAG_SECONDS).isEmpty())
                .min(Comparator.<Map.Entry<String, Vitals>>comparingLong(
                                member -> member.getValue().sum(Vital.STANDBY_READY))
                        .thenComparingLong(member -> -member.getValue().sum(Vital.STANDBY_LAG_SECONDS)))
                .ifPresent(member -> {
                    Vitals leader = member.getValue();
                    out.name("standby")
                            .object()
                            .number("lag_ms", leader.sum(Vital.STANDBY_LAG_SECONDS) / 1000)
                            .flag("attached", leader.sum(Vital.STANDBY_ATTACHED) > 0)
                            .flag("ready", leader.sum(Vital.STANDBY_READY) > 0)
                            .text("why", whyNotReady(member.getKey()))
                            .flag("witness_reached", leader.sum(Vital.WITNESS_REACHED) > 0)
                            .endObject();
                });
    }

    private String whyNotReady(String member) {
        SiteStatus status = round.sites().get(member);
        return status == null ? "" : status.obstacle().isEmpty() ? status.shortfall() : status.obstacle();
    }

    private void writeRestrictions(Json out) {
        out.flag("halted", venue.listing().isHalted())
                .number("partitions", venue.listing().partitions());
        Set<String> pauses = round.answers().values().stream()
                .flatMap(vitals -> vitals.all(Vital.PAIR_PAUSED_UNTIL_SECONDS).stream())
                .map(Reading::label)
                .collect(Collectors.toSet());
        out.name("pairs").array();
        for (Pair pair : ListingRules.asTraded(venue.listing()).latestPairs()) {
            boolean paused = pauses.contains(pair.name());
            out.object().text("name", pair.name()).flag("paused", paused);
            PairState ifPaused = Phase.BREAKER.shown(pair.state());
            if (!paused
                    && ifPaused != pair.state()
                    && pair.protection().breaker().isOn()
                    && !isServed(pair.shard())) {
                out.text("state", "unknown");
            } else {
                out.word("state", paused ? ifPaused : pair.state());
            }
            out.number("shard", pair.shard()).endObject();
        }
        out.endArray().name("frozen").array();
        venue.frozen().stream()
                .filter(account -> key.covers(account, account))
                .forEach(account -> out.text(account.toString()));
        out.endArray();
    }

    private void writeProcess(ProcessSpec process, Json out) {
        String name = process.name();
        Vitals vitals = vitalsOf(name);
        beginProcess(process, out);
        out.text("address", process.address().toString())
                .number("partition", process.keepsOrderLog() ? -1 : process.partition());
        Address http = process.endpoints().http();
        if (http != null) {
            out.text("console", urls.apply(http));
        }
        if (round.answers().containsKey(name)) {
            out.number("uptime_ms", vitals.sum(Vital.UPTIME_SECONDS) / 1000);
            Arrays.stream(Degradation.values())
                    .filter(cause -> vitals.get(Vital.SICK, Words.of(cause)) > 0)
                    .findFirst()
                    .ifPresent(cause -> out.text("sick", cause.describe()));
            if (process.role() == Role.GATEWAY) {
                writeGateway(vitals, out);
            } else {
                writeStorage(vitals, out);
            }
        }
        out.endObject();
    }

    private static void writeGateway(Vitals vitals, Json out) {
        out.number("connections", vitals.sum(Vital.GATEWAY_CONNECTIONS));
        out.number("requests", vitals.sum(Vital.GATEWAY_REQUESTS_TOTAL));
        out.number("unreachable_shards", vitals.sum(Vital.GATEWAY_UNREACHABLE_SHARDS));
        out.number("unreachable_partitions", vitals.sum(Vital.GATEWAY_UNREACHABLE_PARTITIONS));
        out.name("latency").array();
        for (Reading bucket : vitals.all(Vital.GATEWAY_RESULT_BUCKET)) {
            out.object().number("count", bucket.value());
            if (!bucket.label().isEmpty()) {
                out.number("up_to_us", Long.parseLong(bucket.label()));
            }
            out.endObject();
        }
        out.endArray();
    }

    private void writeStorage(Vitals vitals, Json out) {
        out.flag("leader", vitals.sum(Vital.FUNDS_LEADER) > 0).number("refused", vitals.sum(Vital.FUNDS_REFUSED_TOTAL));
        out.number("disk_bytes", vitals.sum(Vital.DISK_USED_BYTES));
        out.number("disk_budget_bytes", vitals.sum(Vital.DISK_BUDGET_BYTES));
        out.flag("disk_short", vitals.sum(Vital.DISK_SHORT) > 0);
        out.flag("archive_trouble", vitals.sum(Vital.ARCHIVE_FAILING) + vitals.sum(Vital.ARCHIVE_DAMAGED) > 0);
        out.number("shards", vitals.all(Vital.SERVICE_OPEN_ORDERS).size());
        if (frontierMicros > 0) {
            vitals.all(Vital.SERVICE_WATERMARK_SECONDS).stream()
                    .mapToLong(mark -> committedMicros.getOrDefault(mark.label(), frontierMicros) - mark.value())
                    .max()
                    .ifPresent(lag -> out.number("lag_us", Math.max(0, lag)));
        }
        vitals.all(Vital.SERVICE_SNAPSHOT_AGE_SECONDS).stream()
                .mapToLong(Reading::value)
                .max()
                .ifPresent(age -> out.number("snapshot_age_us", age));
    }

    private Json writeService(String service, List<String> twins, Json out) {
        out.name("twins").array();
        for (String twin : twins) {
            State state = !round.answers().containsKey(twin)
                    ? stateOf(twin)
                    : valueOf(twin, Vital.SERVICE_LIVE, service) > 0 ? State.LIVE : State.RECOVERING;
            out.object().text("process", twin).word("state", state).endObject();
        }
        out.endArray();
        furthest(service, twins)
                .ifPresent(twin -> out.number("requests", valueOf(twin, Vital.SERVICE_REQUESTS_TOTAL, service))
                        .number("trades", valueOf(twin, Vital.SERVICE_TRADES_TOTAL, service))
                        .number("open_orders", valueOf(twin, Vital.SERVICE_OPEN_ORDERS, service)));
        return out;
    }

    /** All from one twin, so that they are of one ledger position. */
    private void writeAssets(Json out) {
        furthest(ServiceNames.SETTLEMENT, venue.placement().settlement()).ifPresent(twin -> {
            Map<String, Long> held = byLabel(twin, Vital.ASSET_HELD);
            Map<String, Long> deposited = byLabel(twin, Vital.ASSET_NET_DEPOSITS);
            Map<String, Long> fees = byLabel(twin, Vital.ASSET_FEES);
            out.text("assets_from", twin).name("assets").array();
            for (Asset asset : venue.listing().assets()) {
                String id = Integer.toString(asset.id());
                long inAccounts = held.getOrDefault(id, 0L);
                long net = deposited.getOrDefault(id, 0L);
                out.object().text("asset", asset.name()).text("held", asset.text(inAccounts));
                out.text("net_deposits", asset.text(net)).text("fees", asset.text(fees.getOrDefault(id, 0L)));
                out.text("difference", asset.text(Math.subtractExact(inAccounts, net)))
                        .endObject();
            }
            out.endArray();
        });
    }

    private boolean isServed(int shard) {
        return furthest(ServiceNames.shard(shard), venue.placement().twins().get(shard))
                .isPresent();
    }

    private Optional<String> furthest(String service, List<String> twins) {
        return twins.stream()
                .filter(twin -> valueOf(twin, Vital.SERVICE_LIVE, service) > 0)
                .max(Comparator.comparingLong(twin -> valueOf(twin, Vital.SERVICE_LOG_END_BYTES, service)));
    }

    private State stateOf(String process) {
        if (!round.answers().containsKey(process)) {
            return round.connected().contains(process) ? State.SILENT : State.DOWN;
        }
        return vitalsOf(process).sum(Vital.LIVE) > 0 ? State.LIVE : State.RECOVERING;
    }

    private long valueOf(String process, Vital vital, String label) {
        return vitalsOf(process).get(vital, label);
    }

    private Map<String, Long> byLabel(String process, Vital vital) {
        Map<String, Long> values = new HashMap<>();
        vitalsOf(process).all(vital).forEach(reading -> values.put(reading.label(), reading.value()));
        return values;
    }

    private Vitals vitalsOf(String process) {
        return round.answers().getOrDefault(process, NOTHING);
    }
}
