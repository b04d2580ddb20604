package kestrel.bench.chaos;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.bench.Settings;
import kestrel.bench.load.Guest;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Allowance;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.operate.RevokeKey;

/**
 * The noisy-neighbour chaos scenarios: each is a way in which one key could stall the venue for all others. None may
 * cause an election, or a refusal for another key.
 */
enum Hogging implements Scenario {
    /** One sell for a whole deep book, and then enough such sells at once to clear it. */
    GIANT_SWEEP(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            long bids = hog.rest(scale.restingOrders(), _ -> hog.bid(0, PRICE));
            Request sweep = hog.sell(1, TimeInForce.IOC, PRICE, bids);
            hog.burst("one sell for all", 1, _ -> sweep, bids > MAX_TRADES ? "work_limit" : "filled");
            long sweeps = Math.ceilDiv(bids, MAX_TRADES);
            // Those that wait too long for their turn are refused.
            while (sweeps > 0) {
                sweeps = hog.burst("many such sells", sweeps, _ -> sweep, "work_limit", "expired", "results_pending")
                        .getOrDefault("results_pending", 0L);
            }
        }
    },
    /** Half of a deep book goes to a few large orders that would rest, and half to many small ones, all sent at once. */
    CROSSING_ORDERS(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            long half = hog.rest(scale.restingOrders(), _ -> hog.bid(0, PRICE)) / 2;
            for (long lots : List.of(Math.min(half, MAX_TRADES), Math.min(half, 100))) {
                Request sell = hog.sell(1, TimeInForce.GTC, PRICE, lots);
                for (long left = half / lots; left > 0; ) {
                    left = hog.burst("sells of " + lots + " lots", left, _ -> sell, "filled", "results_pending")
                            .getOrDefault("results_pending", 0L);
                }
            }
        }
    },

    /** Several sessions send as fast as they are answered.  */
    FLOOD(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            Credential key = hog.issue("flood");
            // Each event must be recorded once.
            hog.guest.close();
            List<Guest> guests = IntStream.range(0, FLOODING_SESSIONS)
                    .mapToObj(i -> hog.stage.run.newGuest(
                            hog.options(key).accounts(Accounts.range(hog.account(i), hog.account(i)))))
                    .toList();
            hog.stage.injected("one key floods the venue from " + guests.size() + " sessions");
            long startNanos = System.nanoTime();
            long each = Math.ceilDiv(2 * scale.restingOrders(), FLOODING_SESSIONS);
            List<CompletableFuture<Map<String, Long>>> floods = IntStream.range(0, guests.size())
                    .mapToObj(i -> {
                        Request sell = hog.sell(i, TimeInForce.IOC, PRICE, 1);
                        return guests.get(i).send(each, 0, _ -> sell);
                    })
                    .toList();
            long matched = floods.stream()
                    .mapToLong(flood -> hog.await("the flood's results", flood).getOrDefault("expired", 0L))
                    .sum();
            hog.stage.run.figure("flood_results_per_second", (long) (matched * 1e9 / (System.nanoTime() - startNanos)));
            hog.stage.run.figure("flood_refused", each * guests.size() - matched);
            guests.forEach(Guest::close);
        }
    },

    /** Every event of a sweep is due to each of many connections. */
    FAN_OUT(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            long bids = hog.rest(Math.min(scale.restingOrders(), MAX_TRADES), _ -> hog.bid(0, PRICE));
            int count = (int) Math.min(ONLOOKERS, bids / 50 + 1);
            try (Onlookers onlookers = new Onlookers(hog.options(hog.issue("onlooker")), count)) {
                hog.await("the onlookers to log on", onlookers.whenReady());
                hog.burst(
                        "a sell for all, which " + count + " connections follow",
                        1,
                        _ -> hog.sell(1, TimeInForce.IOC, PRICE, bids),
                        "filled");
                hog.stage.run.pass(scale.outage().multipliedBy(2));
            }
        }
    },

    MASS_EXPIRY(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            Instant due = Instant.now().plusMillis(2000 + scale.restingOrders() / 150);
            RequestOptions expiring = RequestOptions.NONE.withExpiry(ChronoUnit.MICROS.between(Instant.EPOCH, due));
            long bids = hog.rest(scale.restingOrders(), _ -> hog.bid(0, PRICE).with(expiring));
            hog.stage.expect("every order to expire", () -> hog.guest.removed() == bids);
            hog.stage.run.figure(
                    "expiry_ms", Duration.between(due, Instant.now()).toMillis());
        }
    },
    /** Each fok looks at a long ladder and trades nothing: first its own account's, then another's that is a lot short. */
    VAIN_FOKS(Allowance.DEFAULT) {
        @Override
        void act(Hog hog, Scale scale) {
            long bids = hog.rest(ladder(scale), i -> hog.bid(0, PRICE + i));
            RequestOptions passOwn = RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER);
            Request small = hog.sell(0, TimeInForce.FOK, PRICE, 1).with(passOwn);
            hog.burst("foks past its own bids", CALLS, _ -> small, "work_limit", "not_fillable", "rate_limited");
            Request large = hog.sell(1, TimeInForce.FOK, PRICE + 1, bids);
            hog.burst("foks that fall short", CALLS, _ -> large, "not_fillable", "results_pending", "rate_limited");
            hog.cancelAll(1);
        }
    },
    ABANDONED_READS(Allowance.DEFAULT) {
        @Override
        void act(Hog hog, Scale scale) {
            hog.rest(ladder(scale), i -> hog.bid(0, PRICE + i));
            Credential reader = hog.issue("reader");
            List<Guest> guests = IntStream.range(0, 3)
                    .mapToObj(_ -> hog.stage.run.newGuest(hog.options(reader).accounts(Accounts.none())))
                    .toList();
            hog.stage.injected("one key asks for its open orders " + CALLS + " times, hangs up and is revoked");
            CompletableFuture<?>[] calls = IntStream.range(0, CALLS)
                    .mapToObj(i -> countOrders(hog, guests.get(i % guests.size()), 0))
                    .toArray(CompletableFuture<?>[]::new);
            hog.await("a first answer", CompletableFuture.anyOf(calls));
            hog.stage.run.pass(scale.outage());
            guests.forEach(Guest::close);
            hog.stage.run.load().call(client -> client.operate(new RevokeKey(reader.id())));
            hog.stage.run.pass(scale.outage());
            hog.cancelAll(1);
        }
    },
    /** With the memory of a 4 GiB machine. */
    LABELLED_FLOOD(Allowance.DEFAULT) {
        @Override
        public Map<Setting, Long> arrange(Settings settings, Scale scale) {
            super.arrange(settings, scale);
            return Map.of(Setting.MEMORY_BYTES, 3L << 30);
        }

        @Override
        void act(Hog hog, Scale scale) {
            RequestOptions labelled = RequestOptions.NONE.withOnce().withLabel("x".repeat(48));
            long count = scale.time().toMillis() * Allowance.DEFAULT.requestsPerSecond() / 1000;
            hog.rest(count, i -> hog.bid(i % Hog.ACCOUNTS, PRICE).with(labelled));
            hog.stage.run.pass(scale.outage());
            hog.cancelAll(Hog.ACCOUNTS);
        }
    },
    /** Accounts with as many labelled orders as one call may list and one mass cancel end, all asked about at once. */
    LARGEST_CALLS(Allowance.UNLIMITED) {
        @Override
        void act(Hog hog, Scale scale) {
            long each = Math.min(scale.restingOrders(), AccountCall.ReadOrders.MAX_ROWS);
            long accounts = Math.clamp(scale.restingOrders() / each, 1, 8);
            RequestOptions labelled = RequestOptions.NONE.withLabel("x".repeat(48));
            long rested = hog.rest(
                    accounts * each, i -> hog.bid(i / each, PRICE + i % each).with(labelled));
            hog.stage.injected("one key lists every account's orders");
            long listed = LongStream.range(0, accounts).mapToObj(i -> countOrders(hog, hog.guest, i)).toList().stream()
                    .mapToLong(call -> hog.await("the open orders", call))
                    .sum();
            if (listed != rested) {
                throw new CommandException(listed + " orders were listed, of " + rested);
            }
            hog.cancelAll(accounts);
        }
    };

    private static final long PRICE = 100;
    private static final long MAX_TRADES = 100_000;
    private static final int CALLS = 3000;
    private static final int FLOODING_SESSIONS = 8;
    private static final int ONLOOKERS = 2000;

    @SuppressWarnings("ImmutableEnumChecker") // A record of two numbers.
    private final Allowance allowance;

    Hogging(Allowance allowance) {
        this.allowance = allowance;
    }

    abstract void act(Hog hog, Scale scale);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        settings.guestPairs = Hog.PAIRS;
        return Map.of();
    }

    @Override
    public void play(Stage stage, Scale scale) {
        long terms = stage.termsLed();
        long refusals = stage.run.load().refusals();
        try (Hog hog = new Hog(stage, allowance)) {
            act(hog, scale);
            stage.awaitResults();
            hog.finish();
        }
        long elections = stage.termsLed() - terms;
        stage.run.figure("elections", elections);
        if (elections > 0) {
            stage.run.violation(
                    "one key caused " + elections + " elections; the members noted:\n" + notesOfFunds(stage));
        }
        if (stage.run.load().refusals() > refusals) {
            stage.run.violation("the generated traffic had " + (stage.run.load().refusals() - refusals) + " refusals");
        }
    }

    private static String notesOfFunds(Stage stage) {
        return stage.processes(Role.FUNDS).stream()
                .flatMap(member -> stage.target.output(member).lines().map(note -> note + " (" + member + ")"))
                .sorted()
                .collect(Collectors.joining("\n"));
    }

    /** Just under the open orders that a key's default limits allow an account. */
    private static long ladder(Scale scale) {
        return Math.min(scale.restingOrders(), 99_000);
    }

    private static CompletableFuture<Integer> countOrders(Hog hog, Guest caller, long accountIndex) {
        return caller.call(client -> client.openOrders(hog.account(accountIndex), Request.ALL_PAIRS))
                .thenApply(answer -> answer.rows().size());
    }
}
