package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import kestrel.client.Markets;
import kestrel.fix.SessionQuotas;
import kestrel.platform.Platform;
import kestrel.protocol.Pair;
import kestrel.protocol.client.Accounts;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * The FIX clients of a simulated run: two trading sessions and a drop copy, on accounts that the first trader uses too.
 * After a failover one resends its requests, and one skips them with a gap fill. Each drops its connection now and
 * then, often for longer than the shards keep their logs.
 */
final class FixFirms {
    static final long FIRST_ID = 1_000_000_000;
    static final String MISSED_FILL = "gets a fill from the ledger through FIX";
    static final String VALUE_TRIP = "loses a ladder to its limit by value";
    static final String TRADE_CANCEL = "gets a trade cancel";

    /** The first account may have a timer, which is left to cancel its orders. */
    private static final long FIRST_ACCOUNT = 2;

    private static final Duration ABSENCE_GAP = Duration.ofMillis(1200);

    private record Order(long account, long id, int pair, String name) {}

    private final World world;
    private final Scenario scenario;
    private final Markets markets;
    private final Accounts accounts;
    private final RandomGenerator random;
    private final boolean quotes;
    private final boolean amounts;
    private final Map<String, Platform> gatewayClocks = new HashMap<>();
    private final List<Firm> firms = new ArrayList<>();
    private long lastId = FIRST_ID;
    private boolean trading;
    private boolean stormy = true;

    FixFirms(
            World world,
            Scenario scenario,
            Cluster cluster,
            Supplier<SessionQuotas> seats,
            boolean quotes,
            boolean amounts) {
        this.amounts = amounts;
        this.quotes = quotes;
        this.world = world;
        this.scenario = scenario;
        markets = new Markets(cluster.blueprint.listing());
        accounts = Accounts.range(FIRST_ACCOUNT, scenario.accountsPerTrader());
        random = world.newRandom();
        List<String> gateways =
                FixGateway.install(cluster, seats, (name, gateway) -> gatewayClocks.put(name, gateway.platform()));
        String logon = "|553=" + Blueprint.KEY + "|554=" + Blueprint.SECRET + "|9002=" + FIRST_ACCOUNT + "-"
                + scenario.accountsPerTrader();
        String guarded = logon + (random.nextBoolean() ? "|9001=500" : "");
        firms.add(new Firm(new FixEngine.Settings("resender", "KESTREL", guarded, true), gateways));
        firms.add(new Firm(new FixEngine.Settings("gap-filler", "KESTREL", logon, false), gateways));
        firms.add(new Firm(new FixEngine.Settings("copy", "KESTREL-COPY", logon, true), gateways));
    }

    List<Host> hosts() {
        return firms.stream().map(firm -> firm.host).toList();
    }

    List<FixBooks> books() {
        return firms.stream().map(firm -> firm.books).toList();
    }

    void startTrading() {
        trading = true;
        firms.forEach(Firm::planAbsence);
        firms.stream().filter(firm -> !firm.isCopy).forEach(Firm::planRequests);
    }

    void stopLeaving() {
        stormy = false;
    }

    void stopTrading() {
        trading = false;
    }

    void askToSync() {
        firms.forEach(firm -> firm.engine.askToSync());
    }

    boolean areSynced() {
        return firms.stream().allMatch(firm -> firm.engine.isSynced() && !firm.inGap);
    }

    /** A gap may swallow an acknowledgement, and a gap fill the order itself. */
    void requireAnswers() {
        for (Firm firm : firms) {
            for (long id : firm.placed.keySet()) {
                if (firm.settings.resends() && !firm.excused && !firm.books.hasAnswerTo(Long.toString(id))) {
                    throw new Failure(firm.engine + ": order " + id + " has had no answer");
                }
            }
        }
    }

    @Override
    public String toString() {
        return firms.stream().map(firm -> firm.engine).toList().toString();
    }

    private final class Firm {
        final FixEngine.Settings settings;
        final boolean isCopy;
        final Host host;
        final FixEngine engine;
        final FixBooks books;
        final Map<Long, Order> placed = new TreeMap<>();
        final List<Order> recent = new ArrayList<>();
        boolean inGap;
        boolean excused;

        Firm(FixEngine.Settings settings, List<String> gateways) {
            this.settings = settings;
            isCopy = settings.target().endsWith("COPY");
            host = world.host("fix-" + settings.firm());
            books = new FixBooks(
                    host.name(), (account, id) -> isCopy ? accounts.contains(account) : placed.containsKey(id), isCopy);
            engine = host.start(platform -> new FixEngine(
                    platform,
                    settings,
                    gateways,
                    gateway -> gatewayClocks.getOrDefault(gateway, platform).wallMicros(),
                    this::onMessage));
        }

        void planRequests() {
            world.after(Dice.gapNanos(random, scenario.requestGap()), () -> {
                host.post(this::sendBurst);
                if (trading) {
                    planRequests();
                }
            });
        }

        /** It leaves just after a burst, so that requests are on their way. */
        void planAbsence() {
            world.after(Dice.gapNanos(random, ABSENCE_GAP), () -> {
                if (stormy) {
                    Duration outage = Dice.millis(random, 1, random.nextInt(3) == 0 ? 5000 : 100);
                    host.post(this::sendBurst);
                    world.after(
                            random.nextLong(3_000_000),
                            () -> host.post(() -> engine.leave(outage, random.nextBoolean())));
                    world.after(outage.toNanos(), this::planAbsence);
                }
            });
        }

        private void sendBurst() {
            for (int left = 1 + random.nextInt(4); left > 0 && trading && !isCopy && engine.isLoggedOn(); left--) {
                String quote = quotes && random.nextBoolean() ? nextQuote() : null;
                engine.send(quote != null ? quote : nextRequest() + "|60=20270101-00:00:00");
            }
        }

        /** Only one session quotes each account and pair, so that a level's id says whose it is. */
        private @Nullable String nextQuote() {
            long account = random.nextLong(FIRST_ACCOUNT, scenario.accountsPerTrader() + 1);
            int pair = random.nextInt(scenario.pairs());
            if (((account + pair) % 2 == 0) != settings.resends()) {
                return null;
            }
            long id = ++lastId;
            placed.put(id, new Order(account, id, pair, Long.toString(id)));
            return QuoteMix.nextOfFix(random, account, id, pair, markets);
        }

        private String nextRequest() {
            long id = ++lastId;
            int roll = random.nextInt(10);
            if (roll < 3 && !recent.isEmpty()) {
                Order target = recent.remove(random.nextInt(recent.size()));
                String name = "amendment " + id;
                if (roll > 0) {
                    recent.add(new Order(target.account, target.id, target.pair, name));
                }
                return (roll == 0 ? "35=F" : "35=G") + "|11=" + name + "|41=" + target.name + about(target)
                        + (roll == 0 ? "" : terms(target.pair));
            }
            long account = random.nextLong(FIRST_ACCOUNT, scenario.accountsPerTrader() + 1);
            Order order = new Order(account, id, random.nextInt(scenario.pairs()), Long.toString(id));
            placed.put(id, order);
            if (amounts && roll == 8) {
                Pair pair = markets.pair(order.pair);
                long units = pair.cost(RequestMix.MIDDLE_TICKS, random.nextLong(1, RequestMix.MOST_LOTS));
                return "35=D|11=" + id + about(order) + "|54=1|40=1|152=" + markets.amountText(pair.quote(), units);
            }
            recent.add(order);
            if (recent.size() > 8) {
                recent.removeFirst();
            }
            return "35=D|11=" + id + about(order) + "|54=" + random.nextInt(1, 3) + terms(order.pair)
                    + (roll == 9 ? "|59=3" : "");
        }

        private String about(Order order) {
            return "|1=" + order.account + "|55=" + markets.pair(order.pair).name();
        }

        private String terms(int pair) {
            return "|40=2|44=" + markets.priceText(pair, RequestMix.MIDDLE_TICKS + random.nextInt(-4, 5)) + "|38="
                    + markets.quantityText(pair, random.nextLong(1, RequestMix.MOST_LOTS));
        }

        private void onMessage(Map<Integer, String> message) {
            String text = message.getOrDefault(58, "");
            // It stands for an OrderCancelReject whose order's status nobody could tell.
            boolean turnsChangeDown = message.getOrDefault(372, "").matches("[FG]") && !text.startsWith("stale:");
            String type = message.getOrDefault(35, "");
            switch (type.equals("j") && turnsChangeDown ? "9" : type) {
                case "8" -> {
                    books.onExecutionReport(message);
                    if (text.equals("missed") || text.startsWith("reversed")) {
                        world.note(host.name(), text.equals("missed") ? MISSED_FILL : TRADE_CANCEL);
                    }
                }
                case "b" -> books.onQuoteAcknowledgement(message);
                case "AI" -> {
                    if (text.startsWith("value_limit")) {
                        world.note(host.name(), VALUE_TRIP);
                    }
                }
                case "B" -> onNews(message.getOrDefault(148, ""));
                // A gateway's clock has jumped.
                case "3", "j" -> {
                    excused = true;
                    if (scenario.hasTrueClocks()) {
                        throw new Failure(engine + " had a message rejected: " + message);
                    }
                }
                default -> {}
            }
        }

        private void onNews(String headline) {
            if (headline.equals("cursor_expired")) {
                throw new Failure(engine + " was told that its reports are gone");
            }
            inGap = headline.equals("gap") || (inGap && !headline.equals("gap_closed"));
            excused |= inGap;
        }
    }
}
