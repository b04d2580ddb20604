package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.fix.SessionQuotas;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/**
 * A simulated venue for stories that need a fault at an exact moment. Pairs A and B have a shard each, whole prices and
 * quantities, and no fees. Ann is logged on to the first gateway, and Bob to the second.
 */
abstract class FixScene {
    static final int ACCOUNTS = 40;
    static final long BOB = 9;
    static final Tuning TUNING = Tuning.DEFAULT
            .with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20)
            .with(Setting.FUNDS_CACHE_BYTES, 1 << 20)
            .with(Setting.SEGMENT_BYTES, 1 << 18)
            .with(Setting.CACHE_BYTES, 1 << 18)
            .with(Setting.FAILURE_TIMEOUT_MS, 1000)
            .with(Setting.SLOW_MARGIN_MS, 500);

    final World world = new World(1);
    final Map<String, FixGateway> apis = new HashMap<>();
    final Cluster cluster;
    final ScriptedFirm ann;
    final ScriptedFirm bob;
    private final Host deskHost;
    private final Client desk;
    private long lastId = 1_000_000;

    FixScene() {
        this(TUNING);
    }

    FixScene(Tuning tuning) {
        this(tuning, Long.MAX_VALUE);
    }

    FixScene(Tuning tuning, long sessionsBudgetBytes) {
        this(tuning, sessionsBudgetBytes, 1);
    }

    FixScene(Tuning tuning, long sessionsBudgetBytes, int partitions) {
        this(tuning, sessionsBudgetBytes, partitions, Rulebook.LATEST);
    }

    FixScene(Tuning tuning, long sessionsBudgetBytes, int partitions, Rulebook rulebook) {
        Duration none = Duration.ZERO;
        Scenario scenario =
                new Scenario(partitions, 4, 2, 2, 1, ACCOUNTS, none, none, none, List.of(), false, false, tuning);
        Blueprint drawn = Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom());
        Listing listing = new Listing(
                partitions,
                2,
                List.of(new Asset(0, "X", 0), new Asset(1, "Y", 0)),
                List.of(new Pair(0, "A", 0, 1, 1, 1, 0, 0, 1000, 0), new Pair(1, "B", 0, 1, 1, 1, 0, 0, 1000, 1)));
        cluster = new Cluster(
                world,
                new Blueprint(drawn.spec(), drawn.venue().withListing(listing).withRulebook(rulebook)));
        FixGateway.install(cluster, () -> new SessionQuotas(sessionsBudgetBytes), apis::put);
        deskHost = world.host("desk");
        desk = deskHost.start(platform ->
                new Client(platform, cluster.blueprint.clientOptions(1).accounts(Accounts.none()), _ -> {}));
        List<Call.Transfers.Row> rows = IntStream.range(2, 2 * ACCOUNTS + 2)
                .mapToObj(each -> new Call.Transfers.Row(each / 2, each % 2, 1_000_000))
                .toList();
        await(() -> cluster.isLive());
        ask(client -> client.transfer(new TransferBatch("opening", rows), _ -> {}));
        ann = firm("ANN").logOn(0, "");
        bob = firm("BOB").logOn(1, "|9002=" + BOB);
    }

    final ScriptedFirm firm(String name) {
        return new ScriptedFirm(world, name, "KESTREL");
    }

    /** Of two partitions, unless its first Logon names only another partition's accounts. */
    ScriptedFirm storedIn(int partition, String target) {
        return IntStream.range(0, 100)
                .mapToObj(each -> new ScriptedFirm(world, "FIRM-" + each, target))
                .filter(firm -> firm.sessionName() % 2 == partition)
                .findFirst()
                .orElseThrow();
    }

    ScriptedFirm dropCopy() {
        return new ScriptedFirm(world, "COPY", "KESTREL-COPY");
    }

    /** Gives the firm a key of its own. */
    ScriptedFirm limited(ScriptedFirm firm, int requestsPerSecond) {
        Key key = new Key(
                "slow",
                Key.hash(Blueprint.SECRET),
                Key.Access.TRADE,
                1,
                ACCOUNTS,
                new Allowance(requestsPerSecond, 0),
                false);
        ask(client -> client.operate(new IssueKey(key)));
        run(100);
        firm.credential = "|553=slow|554=" + Blueprint.SECRET;
        return firm;
    }

    static String buy(String id, long account, long quantity, long price) {
        return "35=D|11=" + id + about(account) + "|54=1|40=2|38=" + quantity + "|44=" + price;
    }

    static String cancel(String id, String target, long account) {
        return "35=F|11=" + id + "|41=" + target + about(account);
    }

    static String replace(String id, String target, long account, String price) {
        return "35=G|11=" + id + "|41=" + target + about(account) + "|40=2|38=10|44=" + price;
    }

    /** One bid, for two lots. */
    static String quote(long id, long account, long price) {
        return "35=i|117=" + id + "|1=" + account + "|296=1|302=1|304=1|295=1|299=1|55=A|132=" + price + "|134=2";
    }

    static String pull(long id, long account) {
        return "35=Z|117=" + id + "|298=1|1=" + account + "|295=1|55=A";
    }

    static String massCancel(String id) {
        return "35=q|11=" + id + "|530=7|60=20270101-00:00:00";
    }

    static String withModuli(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(each -> "1-40%" + each + "=1")
                .collect(Collectors.joining(",", "|9002=", ""));
    }

    static String onB(String request) {
        return request.replace("|55=A", "|55=B");
    }

    /** The type, the status and the first word of each. */
    static List<String> answersToQuotes(ScriptedFirm firm) {
        return firm.settle().stream()
                .map(message -> message.get(35) + " " + message.get(297) + " "
                        + message.getOrDefault(58, "").replaceAll(" .*", ""))
                .toList();
    }

    void bobSells(long quantity, long price) {
        bob.send(buy(Long.toString(++lastId), BOB, quantity, price).replace("|54=1", "|54=2"))
                .expectOnly("150=0", "150=F|39=2");
    }

    /** Through the binary protocol, and the second gateway. */
    void fromDesk(Request... requests) {
        deskHost.post(() -> List.of(requests)
                .forEach(request -> assertThat(desk.offer(request, 0)).isTrue()));
        run(1);
        await(() -> desk.outstanding() == 0);
    }

    /** Of pair A, once it is in the ledger. */
    void reverse(long tradeSeq) {
        List<ReverseTrade> found = new ArrayList<>();
        Encoder question = Historian.question(ServiceNames.SETTLEMENT, 0, Search.of(Search.Topic.TRADE, 0, tradeSeq));
        String twin = machines(Role.SETTLEMENT).getFirst().name();
        for (int left = 20; left > 0 && found.isEmpty(); left--) {
            cluster.watcher.post(() -> cluster.inspector.call(twin, MessageType.SEARCH, question, answer -> {
                if (answer != null && answer.code(Historian.Answer.values()) == Historian.Answer.FOUND) {
                    Page.read(answer)
                            .forEachRecord((stamp, _, record) -> found.add(ReverseTrade.of(stamp, record.trade)));
                }
            }));
            run(200);
        }
        ask(client -> client.operate(found.getFirst()));
    }

    List<String> labelsOf(long account) {
        return ask(client -> client.openOrders(account, Request.ALL_PAIRS)).rows().stream()
                .map(OpenOrder::state)
                .map(state -> state.label())
                .toList();
    }

    final <T> T ask(Function<Client, CompletableFuture<T>> question) {
        List<CompletableFuture<T>> asked = new ArrayList<>();
        deskHost.post(() -> asked.add(question.apply(desk)));
        await(() -> !asked.isEmpty() && asked.getFirst().isDone());
        return asked.getFirst().join();
    }

    void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    Machine gateway(int index) {
        return machines(Role.GATEWAY).get(index);
    }

    List<Machine> machines(Role role) {
        return cluster.machines.stream()
                .filter(machine -> machine.process.role() == role)
                .toList();
    }

    Machine leader() {
        return machines(Role.FUNDS).stream().filter(Machine::leads).findFirst().orElseThrow();
    }

    /** What the action sends reaches funds, and the first gateway dies before it hears of that. */
    void loseAnswersTo(Runnable action) {
        machines(Role.FUNDS).forEach(member -> world.network().cut(member.host, gateway(0).host));
        machines(Role.MATCHING).forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        action.run();
        run(50);
        gateway(0).stop(false, Duration.ofMillis(100));
        world.network().healAll();
        run(500);
    }

    final void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(30)))
                .as(() -> cluster.describe())
                .isTrue();
    }

    private static String about(long account) {
        return "|1=" + account + "|55=A|60=20270101-00:00:00";
    }
}
