package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.funds.AccountCall;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/**
 * Has the checker judge cancel on disconnect both ways, which a storm leaves in doubt. While the trader is there, the checker knows
 * of no timer, so a firing has no cause. Once it has died, none of its orders may be left.
 */
final class TimerDrill {
    private static final long TIMER = 2;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LONGER = TIMEOUT.multipliedBy(3).dividedBy(2);

    /** The storm's last faults have ended by then, and a timer that was due has fired. */
    private static final Duration CALM = Duration.ofSeconds(3);

    private final World world;
    private final Cluster cluster;
    private final Evidence evidence;
    private final BiConsumer<String, BooleanSupplier> await;
    private final RandomGenerator random;

    TimerDrill(
            World world,
            Cluster cluster,
            Evidence evidence,
            BiConsumer<String, BooleanSupplier> await,
            RandomGenerator random) {
        this.world = world;
        this.cluster = cluster;
        this.evidence = evidence;
        this.await = await;
        this.random = random;
    }

    void play(List<Trader> traders) {
        traders.stream()
                .filter(trader -> trader.unguardedAccount() != 0)
                .findFirst()
                .ifPresent(this::play);
    }

    private void play(Trader trader) {
        world.runFor(CALM);
        await.accept("the trader to be ready", () -> cluster.isLive() && trader.client() != null);
        long account = trader.unguardedAccount();
        Client client = Objects.requireNonNull(trader.client());
        persist(trader, () -> client.cancelOnDisconnect(account, TIMER, TIMEOUT));
        if (random.nextBoolean()) {
            useUpCalls(client, account, LONGER);
        } else {
            deafen(trader.host());
        }
        var _ = client.cancelOnDisconnect(account, TIMER, TIMEOUT.minusMillis(100));
        world.runFor(LONGER);
        persist(trader, trader::sync);

        evidence.timerStarted(account);
        if (!cluster.holders(ServiceNames.ORDER).isEmpty()) {
            losePartition(account);
            await.accept("the partition to return", cluster::isLive);
            world.runFor(CALM);
        }
        trader.host().pause(LONGER);
        // These leave as it wakes, ahead of its timer's new start.
        useUpCalls(client, account, LONGER.plus(Dice.millis(random, 10, 600)));
        world.runFor(LONGER.plus(Dice.millis(random, 1, 600)));
        trader.trade(false);
        // One whose cursor has expired has started afresh, with no timer.
        boolean wasGuarded = client.equals(trader.client());
        trader.restart(Duration.ofMillis(1), random.nextBoolean());
        world.runFor(CALM);
        await.accept("the trader's results", trader::isIdle);
        persist(trader, trader::sync);
        if (wasGuarded) {
            evidence.timerLapsed(account);
        }
        trader.trade(true);
    }

    /** For about as long as the order log takes to fire the timer, so that the trader's last orders are fresh when it returns. */
    private void losePartition(long account) {
        List<Machine> members = cluster.holders(
                ServiceNames.funds(cluster.wiring().venue().listing().partitionOf(account)));
        Duration outage = Dice.millis(random, 1100, 2000);
        AbsenceWatch watch = evidence.watchAbsence(account);
        List<Host> orderLog = hostsOf(cluster.holders(ServiceNames.ORDER));
        switch (random.nextInt(8)) {
            case 0 -> members.forEach(member -> member.stop(false, outage));
            case 1 -> members.forEach(member -> member.host.pause(outage));
            case 2 -> members.stream().filter(member -> !member.leads()).forEach(member -> member.host.pause(outage));
            case 3 -> new NetworkFaults(world).cutBothWays(hostsOf(members), orderLog, outage);
            // Its leader still hears the order log, and so goes on accepting orders until the timer fires.
            default -> {
                new NetworkFaults(world).cut(hostsOf(members), orderLog, outage);
                watch.letPartitionHearOrderLog();
            }
        }
        world.runFor(outage.minusNanos(1));
        watch.onReturn();
    }

    private static List<Host> hostsOf(List<Machine> machines) {
        return machines.stream().map(machine -> machine.host).toList();
    }

    /** As reports do that pile up ahead of its answers. */
    private void deafen(Host trader) {
        List<Host> gateways = cluster.machines.stream()
                .filter(machine -> machine.process.role() == Role.GATEWAY)
                .map(machine -> machine.host)
                .toList();
        new NetworkFaults(world).cut(gateways, List.of(trader), LONGER);
    }

    /** Keeps a key that has a rate in debt. */
    private void useUpCalls(Client client, long account, Duration duration) {
        for (long atNanos = 0; atNanos < duration.toNanos(); atNanos += TIMEOUT.toNanos() / 20) {
            world.after(atNanos, () -> {
                var _ = client.fills(account, AccountCall.ReadFills.MAX_ROWS);
            });
        }
    }

    private void persist(Trader trader, Supplier<CompletableFuture<?>> call) {
        CompletableFuture<?>[] made = {call.get()};
        await.accept("a call of " + trader.host(), () -> {
            made[0] = made[0].isCompletedExceptionally() ? call.get() : made[0];
            return made[0].state() == Future.State.SUCCESS;
        });
    }
}
