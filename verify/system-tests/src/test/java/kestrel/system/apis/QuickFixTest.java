package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static kestrel.system.apis.QuickFix.COPY;
import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.field;
import static kestrel.system.apis.QuickFix.send;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.audit.Ledger;
import kestrel.bench.api.FixReports;
import kestrel.checker.DirectChecker;
import kestrel.checker.FinalState;
import kestrel.checker.History;
import kestrel.checker.Verdict;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.cluster.ProcessState;
import kestrel.observer.ClientRecorder;
import kestrel.observer.Closing;
import kestrel.observer.Terms;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** A stock initiator, set up by its settings alone, with dictionary validation on. */
@Timeout(600)
class QuickFixTest extends ApplicationAdapter {
    private static final int ACCOUNTS = 6;
    private static final int PAIRS = 4;
    private static final int REQUESTS_PER_STAGE = 1500;

    private final TestVenue venue = new TestVenue(false);
    private final Markets markets = venue.operator().markets();
    private final DirectChecker checker = new DirectChecker(Terms.pairs(markets.listing()));
    private final History history = checker.newHistory();
    private final ClientRecorder recorder =
            new ClientRecorder(history, markets.listing().pairs().size());
    private final FixReports reports = new FixReports(markets, this::hear);
    private final Random random = new Random(7);
    private final List<Long> accounts = new ArrayList<>();
    private final List<Request> orders = new ArrayList<>();
    private final Set<Long> withoutResult = ConcurrentHashMap.newKeySet();
    private final Map<SessionID, List<String>> execIds =
            Map.of(TRADING, new CopyOnWriteArrayList<>(), COPY, new CopyOnWriteArrayList<>());
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<Message> others = new LinkedBlockingQueue<>();
    private final Semaphore synced = new Semaphore(0);
    private final AtomicInteger resentRequests = new AtomicInteger();
    private volatile boolean recording = true;
    private long lastId;
    private int fills;

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void itTradesThroughKilledGatewaysAndAKilledFundsLeaderAndItsRecordPassesTheChecker() throws Exception {
        for (int i = 0; i < ACCOUNTS; i++) {
            accounts.add(venue.newAccount());
            venue.operator()
                    .balances(accounts.getLast())
                    .forEach(row -> history.funded(row.account(), row.asset(), row.total()));
        }
        SessionSettings settings =
                QuickFix.settings(venue.folder(), venue.folder().operator(), "");
        SocketInitiator initiator = new SocketInitiator(
                this, new MemoryStoreFactory(), settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
        try {
            sync();
            for (String victim : List.of("gateway-0", leader(), "gateway-1")) {
                trade();
                CompletableFuture<?> killed = CompletableFuture.runAsync(
                        () -> venue.cluster().processes().kill(List.of(victim)));
                trade();
                killed.join();
                trade();
                TestVenue.await(() -> withoutResult.isEmpty() || !problems.isEmpty());
                venue.cluster().up(TestVenue.PATIENCE);
            }
            sync();
            assertThat(problems).isEmpty();
            assertThat(resentRequests).hasPositiveValue();
            assertThat(execIds.get(TRADING)).doesNotHaveDuplicates().hasSameSizeAs(execIds.get(COPY));
            assertThat(new HashSet<>(execIds.get(COPY)).equals(new HashSet<>(execIds.get(TRADING))))
                    .isTrue();
            judge();
            everyOtherKindOfReplyFitsTheDictionary();
        } finally {
            initiator.stop(true);
        }
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        if (field(message, 35).equals("3")) {
            problems.add("the initiator rejected a message: " + message);
        }
    }

    @Override
    public void toApp(Message message, SessionID session) {
        if (field(message, 35).equals("j")) {
            problems.add("the initiator rejected a message: " + message);
        }
        resentRequests.addAndGet(field(message, 43).equals("Y") ? 1 : 0);
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        if (field(message, 112).equals("sync")) {
            synced.release();
        } else if (field(message, 35).equals("3")) {
            others.add(message);
        }
    }

    @Override
    public synchronized void fromApp(Message message, SessionID session) {
        if (!recording) {
            if (session.equals(TRADING) && !field(message, 150).equals("4")) {
                others.add(message);
            }
            return;
        }
        if (field(message, 17).contains(".") && !field(message, 150).equals("8")) {
            requireNonNull(execIds.get(session)).add(field(message, 17));
        }
        try {
            if (session.equals(TRADING)) {
                reports.read(
                        field(message, 35).charAt(0),
                        tag -> message.getOptionalString(tag).orElse(null));
            }
        } catch (RuntimeException e) {
            problems.add(e + " in " + message);
        }
    }

    private synchronized void judge() {
        FinalState state = checker.finish();
        recording = false;
        Closing closing = new Closing(state);
        closing.list(venue.operator());
        try (Ledger ledger = new Ledger(venue.folder().spec())) {
            ledger.forEachTrade((_, trade) -> closing.ledgerTrade(trade));
        }
        Verdict verdict = state.verdict();
        assertThat(verdict.passed()).as(verdict.toString()).isTrue();
        assertThat(fills).isGreaterThan(REQUESTS_PER_STAGE);
    }

    private void everyOtherKindOfReplyFitsTheDictionary() throws InterruptedException {
        String account = "|1=" + accounts.getFirst();
        String order = "35=D|11=text|55=BTC-USD|54=1|40=2|38=1|44=0.5" + account;
        Map<String, String> replies = new LinkedHashMap<>();
        replies.put(order, "8");
        replies.put(order.replace("0.5", "0.001"), "8");
        replies.put(order.replace("40=2", "40=3"), "3");
        replies.put(order + "|15=USD", "3");
        replies.put(order + "|59=0", "3");
        replies.put(order.replace("text", "usual") + "|15=BTC|21=1|63=0|423=2", "8");
        replies.put("35=H|11=text|790=q" + account, "8");
        replies.put("35=H|11=never" + account, "8");
        replies.put("35=AF|584=q|585=1|55=P9" + account, "8");
        replies.put("35=q|11=m1|530=1|55=NO" + account, "r");
        replies.put("35=q|11=m2|530=7" + account, "r");
        replies.put("35=V|262=q", "j");
        for (Map.Entry<String, String> each : replies.entrySet()) {
            send(TRADING, each.getKey());
            Message reply = others.poll(TestVenue.PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertThat(problems).isEmpty();
            assertThat(field(requireNonNull(reply), 35)).as(each.getKey()).isEqualTo(each.getValue());
        }
    }

    private void hear(Report report) {
        recorder.heard(report);
        fills += report.event == Event.FILL ? 1 : 0;
        if (report.event != Event.ACCEPTED) {
            withoutResult.remove(report.clientOrderId);
        }
    }

    /** Goes on whether or not the session is up, as an application that trusts its engine does. */
    private void trade() throws InterruptedException {
        for (int left = REQUESTS_PER_STAGE; left > 0; left--) {
            long price = 95L + random.nextInt(10);
            long lots = 1L + random.nextInt(9);
            int dice = orders.isEmpty() ? 0 : random.nextInt(4);
            Request request = new Request();
            String fields;
            if (dice < 2) {
                long account = accounts.get(random.nextInt(ACCOUNTS));
                TimeInForce tif = TimeInForce.values()[Math.max(0, random.nextInt(12) - 8)];
                orders.add(
                        request.limit(account, ++lastId, random.nextInt(PAIRS), Side.values()[dice], tif, price, lots));
                fields = "35=D|54=" + (dice + 1)
                        + List.of("", "|59=3", "|59=4", "|18=6").get(tif.ordinal());
            } else {
                Request old = orders.get(orders.size() - 1 - random.nextInt(Math.min(20, orders.size())));
                if (dice == 2) {
                    request.cancel(old.account, ++lastId, old.pair, old.clientOrderId);
                } else {
                    request.replace(old.account, ++lastId, old.pair, old.clientOrderId, price, lots);
                }
                fields = (dice == 2 ? "35=F" : "35=G") + "|41=" + old.clientOrderId + "|54=" + (old.side.ordinal() + 1);
            }
            if (dice != 2) {
                fields += "|40=2|44=" + markets.priceText(request.pair, price) + "|38="
                        + markets.quantityText(request.pair, lots);
            }
            synchronized (this) {
                recorder.sent(request);
            }
            withoutResult.add(lastId);
            send(
                    TRADING,
                    fields + "|1=" + request.account + "|11=" + lastId + "|55="
                            + markets.pair(request.pair).name());
            if (left % 8 == 0) {
                Thread.sleep(1);
            }
        }
    }

    private void sync() throws InterruptedException {
        for (SessionID session : List.of(TRADING, COPY)) {
            QuickFix.sync(session, synced);
        }
    }

    private String leader() {
        return venue.cluster().status().stream()
                .filter(ProcessState::isLeader)
                .findFirst()
                .orElseThrow()
                .name();
    }
}
