package kestrel.bench.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import kestrel.bench.Settings;
import kestrel.bench.load.Guest;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;

/**
 * Chaos scenarios with more than one simple degradation: a flapping link, several slow machines, full disks, or deaths
 * at the worst moment. Each reports the elections that it caused.
 */
enum Complication implements Scenario {
    /** The first leader's link is slow for half of each second. */
    FLAPPING_LINK {
        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            String target = FaultTarget.FUNDS_LEADER.choose(stage);
            for (long left = FLAPS_PER_SECOND_OF_OUTAGE
                            * Math.max(1, scale.outage().toSeconds());
                    left > 0;
                    left--) {
                injector.inflict(DegradationKind.SLOW_LINK, target);
                stage.run.pass(HALF_FLAP);
                injector.relent();
                stage.run.pass(HALF_FLAP);
            }
            injector.awaitOtherLeader(List.of(target));
        }
    },
    /** The leader's link is slow, and a follower is cut from the gateways. */
    TWO_SICK {
        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            List<String> two = Victim.TWO_FUNDS.choose(stage).processes();
            injector.inflict(DegradationKind.CUT_FROM_GATEWAYS, two.getLast());
            injector.inflict(DegradationKind.SLOW_LINK, two.getFirst());
            injector.awaitOtherLeader(two);
            injector.awaitService();
        }
    },
    /** Every member's link is slow. */
    ALL_SLOW {
        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            stage.processes(Role.FUNDS).forEach(member -> injector.inflict(DegradationKind.SLOW_LINK, member));
            injector.awaitService();
        }
    },
    /** The disks of both twins of a shard are full, so orders must be refused. */
    FULL_TWINS {
        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            long refusals = stage.run.load().refusals();
            Victim.TWINS.choose(stage).processes().forEach(twin -> injector.inflict(DegradationKind.FULL_DISK, twin));
            stage.expect("refusals for lack of disk", () -> stage.run.load().refusals() > refusals);
        }
    },
    /** Two members of each partition in turn are killed. The other must decide a new client's order, and answer its read. */
    LEADERLESS_PARTITION {
        @Override
        public int partitions() {
            return 2;
        }

        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            for (int down = 0; down < 2; down++) {
                List<String> two = stage.target.folder().spec().members(down).subList(0, 2);
                stage.kill(two);
                stage.run.pass(scale.outage().plus(GATEWAYS_LEASE));
                requireAnswersOf(1 - down, stage);
                stage.start(two);
                stage.awaitHealthy();
            }
        }

        private static void requireAnswersOf(int partition, Stage stage) {
            Listing listing = stage.run.population().listing();
            long account = LongStream.iterate(stage.run.population().accounts().last() + 1, next -> next + 1)
                    .filter(next -> listing.partitionOf(next) == partition)
                    .findFirst()
                    .orElseThrow();
            try (Guest newcomer =
                    stage.run.newGuest(stage.target.clientOptions().apply(0).accounts(Accounts.none()))) {
                CompletableFuture<Map<String, Long>> order =
                        newcomer.send(1, 0, _ -> new Request().limit(account, 0, 0, Side.BUY, TimeInForce.GTC, 1, 1));
                CompletableFuture<?> read = newcomer.readBalances(account);
                stage.expect("answers from partition " + partition, () -> order.isDone() && read.isDone());
                // The account has had no deposit.
                if (!order.join().containsKey(Words.of(Reason.UNKNOWN_ACCOUNT)) || read.isCompletedExceptionally()) {
                    stage.run.violation("partition " + partition + " did not decide an order and answer a read: "
                            + order.join() + ", " + read);
                }
            }
        }
    },
    /** The leader is killed just as a follower starts again, so that the partition waits for both. */
    LEADER_DIES_IN_RECOVERY {
        @Override
        void strike(Stage stage, DegradationInjector injector, Scale scale) {
            List<String> two = Victim.TWO_FUNDS.choose(stage).processes();
            stage.kill(two.subList(1, 2));
            stage.start(two.subList(1, 2));
            stage.kill(two.subList(0, 1));
            stage.start(two.subList(0, 1));
        }
    };

    private static final Duration GATEWAYS_LEASE = Duration.ofSeconds(2);
    private static final Duration HALF_FLAP = Duration.ofMillis(500);
    private static final int FLAPS_PER_SECOND_OF_OUTAGE = 5;

    abstract void strike(Stage stage, DegradationInjector injector, Scale scale);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of(Setting.AILMENTS, 1L);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        DegradationInjector injector = new DegradationInjector(stage);
        long termsBefore = stage.termsLed();
        stage.run.pass(scale.outage());
        strike(stage, injector, scale);
        stage.run.pass(scale.outage());
        injector.cure(List.of());
        injector.awaitService();
        stage.run.figure("elections", stage.termsLed() - termsBefore);
    }
}
