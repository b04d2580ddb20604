package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Allowance;
import kestrel.protocol.History;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.ClaimWitness;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Claim;
import kestrel.protocol.payout.PayoutRecord.Paid;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.replication.payout.PayoutFiles;
import kestrel.replication.site.SiteSpec;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * One seed's story of a venue that goes on running while two others, restored from backups of different moments, race to claim its witness. Members
 * die, and the witness comes and goes. Nothing is confirmed that the witness lacks, only the last claimant records, no reference is
 * paid twice, and the winner's balances end as the deposits less every recorded payout.
 */
public final class Rivals {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration GLANCE = Duration.ofMillis(5);
    private static final String PLACE = "witness";
    private static final long FUNDS = 1_000_000;

    private record Rival(long history, SimSite site, Payer payer) {}

    private final World world;
    private final RandomGenerator random;
    private final Blueprint blueprint;
    private final SimDisk witness;
    private final PayoutFiles files;
    private final List<Row> sent = new ArrayList<>();
    private final List<Rival> rivals = new ArrayList<>();

    // What the judge has read of the witness.
    private final Map<String, Payout> recorded = new TreeMap<>();
    private PayoutCursor cursor = new PayoutCursor(PLACE, 0, 0);
    private Claim lastClaim = new Claim(History.UNKNOWN, 0);
    private boolean raging = true;

    private Rivals(long seed, Run.@Nullable Trace trace) {
        world = new World(seed);
        random = world.newRandom();
        if (trace != null) {
            world.traceTo(trace.lines());
        }
        Blueprint drawn = Blueprint.draw(Scenario.draw(random, 0), Allowance.UNLIMITED, random);
        witness = new SimDisk(world.newRandom());
        files = new PayoutFiles(_ -> witness, drawn.spec().id());
        PayoutRecord first = files.run(new WitnessRequest(cursor, new Claim(History.FIRST, 1)), 0)
                .records()
                .getFirst();
        blueprint = new Blueprint(drawn.spec(), drawn.venue().withWitness(PayoutWitness.of(PLACE, first, 1)));
    }

    public static Result forSeed(long seed, Run.@Nullable Trace trace) {
        return tell(new Rivals(seed, trace), seed, Rivals::play);
    }

    /** What a test does to a venue that has begun to pay. No other fault strikes it. */
    interface Story {
        void play(Rivals rivals, SimSite site, Payer payer);
    }

    static Result forStory(long seed, Story story) {
        return tell(new Rivals(seed, null), seed, rivals -> {
            Rival first = rivals.startPaying();
            story.play(rivals, first.site, first.payer);
        });
    }

    private static Result tell(Rivals story, long seed, Consumer<Rivals> plot) {
        String problem = "";
        try {
            plot.accept(story);
        } catch (RuntimeException failure) {
            problem = Result.explain(failure);
        }
        World world = story.world;
        return new Result(
                seed,
                problem.isEmpty() ? Result.Ending.CHECKED : Result.Ending.FAILED,
                problem,
                Duration.ofNanos(world.nanos()),
                story.recorded.size(),
                0,
                Map.of(),
                world.rarePaths(),
                world.fingerprint());
    }

    private Rival startPaying() {
        Rival first = start(History.FIRST, null);
        deposit(first);
        first.payer.setSending(true);
        await("the first venue to pay", () -> !first.payer.confirmed.isEmpty());
        return first;
    }

    private void play() {
        Rival first = startPaying();
        strikeLater();
        runFor(Dice.millis(random, 100, 2000));
        SimBackup earlier = first.site.backUp();
        runFor(Dice.millis(random, 0, 1000));
        SimBackup later = first.site.backUp();
        int sentBeforeLater = sent.size();
        runFor(Dice.millis(random, 0, 1000));

        List<Rival> restored = List.of(start(7, earlier), start(8, later));
        restored.forEach(rival -> rival.payer.setSending(true));
        while (lastClaim.history() == History.FIRST) {
            // Both are asked to open at once, and neither to pass the other's claim.
            var openings = restored.stream()
                    .map(rival -> rival.payer.client().operate(new SetHalted(false)))
                    .toList();
            await("an answer to each opening", () -> openings.stream().allMatch(CompletableFuture::isDone));
            runFor(Duration.ofMillis(200));
            raging &= world.nanos() < PATIENCE.toNanos();
            require(world.nanos() < 2 * PATIENCE.toNanos(), "no restored venue has claimed the witness");
        }
        Rival winner = restored.get(lastClaim.history() == 7 ? 0 : 1);
        require(lastClaim.epoch() == 2, "a claim was passed with no consent");
        takeOver(winner);
        runFor(Dice.millis(random, 100, 2000));
        if (random.nextBoolean()) {
            long superseded = winner.history;
            Rival other = restored.get(superseded == 7 ? 1 : 0);
            if (supersedes(other, superseded)) {
                takeOver(other);
                winner = other;
            } else {
                // Only the later backup can have an unrecorded withdrawal that the other venue never knew of.
                require(superseded == 7, "the venue with the earlier backup takes itself for contradicted");
                require(
                        mayContradict(superseded, sentBeforeLater),
                        "a venue takes itself for contradicted with no cause");
            }
        }
        reckon(winner);
    }

    /** Returns false if the rival's log has a withdrawal that was never recorded, from an account that the other has paid from. */
    private boolean supersedes(Rival rival, long history) {
        return answer(() -> rival.payer
                .client()
                .operate(new ClaimWitness(history))
                .handle((_, failure) -> {
                    if (failure != null && !String.valueOf(failure.getMessage()).contains("contradicts")) {
                        throw new CompletionException(failure);
                    }
                    return failure == null;
                }));
    }

    /** Whether that history has paid from the account of one of the first withdrawals, which the first venue never recorded. */
    private boolean mayContradict(long history, int withdrawals) {
        return IntStream.range(0, withdrawals)
                .filter(index -> {
                    Payout payout = recorded.get(String.valueOf(index));
                    return payout == null || payout.id().history() != History.FIRST;
                })
                .mapToObj(sent::get)
                .anyMatch(unrecorded -> recorded.values().stream()
                        .anyMatch(paid -> paid.id().history() == history && paid.account() == unrecorded.account()));
    }

    private Rival start(long history, @Nullable SimBackup backup) {
        ClusterSpec spec = blueprint.spec();
        List<ProcessSpec> processes = spec.processes().stream()
                .map(process ->
                        process.movedTo(new Address(history + "-" + process.name(), 1), history + "-" + process.name()))
                .toList();
        ClusterSpec own = new ClusterSpec(spec.id(), "secret " + history, processes, spec.tuning());
        SimSite site = backup == null
                ? new SimSite(
                        world, blueprint, own, witness, mount -> new SiteSpec(_ -> mount, History.UNKNOWN, null, true))
                : new SimSite(
                        world,
                        blueprint,
                        own,
                        witness,
                        mount -> new SiteSpec(_ -> mount, history, null, true),
                        disks -> backup.restore(own, history, member -> Objects.requireNonNull(disks.get(member))));
        rivals.add(new Rival(history, site, new Payer(world, String.valueOf(history), site.gateways(), sent)));
        return rivals.getLast();
    }

    /** The deposits that the restore lost come before or after a first attempt to book the payouts. */
    private void takeOver(Rival rival) {
        var _ = answer(() -> rival.payer.client().operate(new SetHalted(false)));
        if (random.nextBoolean()) {
            var _ = rebook(rival);
        }
        deposit(rival);
        await("every payout to be booked", () -> rebook(rival));
    }

    private boolean rebook(Rival rival) {
        return IntStream.range(0, blueprint.listing().partitions())
                .mapToObj(partition -> answer(() -> rival.payer.client().rebook(partition, true, 0)))
                .allMatch(page -> page.left().isEmpty() && page.next() == 0);
    }

    private void deposit(Rival rival) {
        List<Row> rows = LongStream.rangeClosed(1, Payer.ACCOUNTS)
                .mapToObj(account -> new Row(account, 0, FUNDS))
                .toList();
        var _ = answer(() -> rival.payer.client().transfer(new TransferBatch("funds", rows), _ -> {}));
    }

    private void reckon(Rival winner) {
        raging = false;
        rivals.forEach(rival -> rival.payer.setSending(false));
        runFor(Duration.ofSeconds(1));
        for (int index = 0; index < sent.size(); index++) {
            int retried = index;
            boolean wasPaid = recorded.containsKey(String.valueOf(index));
            TransferBatch.Result result = answer(() -> winner.payer.withdraw(retried));
            require(!wasPaid || result.failures().isEmpty(), "the retry of payout " + index + " was rejected");
            require(result.epoch() == lastClaim.epoch(), "the winner answers with epoch " + result.epoch());
        }
        for (long account = 1; account <= Payer.ACCOUNTS; account++) {
            long own = account;
            long paid = recorded.values().stream()
                    .filter(payout -> payout.account() == own)
                    .mapToLong(Payout::units)
                    .sum();
            long has =
                    answer(() -> winner.payer.client().balances(own)).getFirst().available();
            require(has == FUNDS - paid, "account " + account + " has " + has + " after payouts of " + paid);
        }
        for (Rival rival : rivals) {
            await(
                    "each loser to halt",
                    () -> answer(() -> rival.payer.client().venue()).listing().isHalted() != rival.equals(winner));
        }
    }

    private void strikeLater() {
        world.after(Dice.gapNanos(random, Duration.ofMillis(600)), () -> {
            if (!raging) {
                return;
            }
            SimSite site = Dice.pick(random, rivals).site;
            Machine victim = Dice.pick(random, site.members());
            Duration time = Dice.millis(random, 5, 1000);
            switch (random.nextInt(5)) {
                case 0 -> victim.stop(random.nextBoolean(), time);
                case 1 -> victim.host.pause(time);
                case 2 -> {
                    WitnessMount mount = site.mountOf(victim);
                    mount.state = WitnessMount.State.FAILING;
                    world.after(5 * time.toNanos(), () -> mount.state = WitnessMount.State.MOUNTED);
                }
                default -> {
                    site.setWitness(random.nextBoolean() ? WitnessMount.State.FAILING : WitnessMount.State.UNMOUNTED);
                    world.after(time.toNanos(), () -> site.setWitness(WitnessMount.State.MOUNTED));
                }
            }
            strikeLater();
        });
    }

    private void judge() {
        for (boolean isAtEnd = false; !isAtEnd; ) {
            WitnessRequest.Report report = files.run(new WitnessRequest(cursor, null), 0);
            require(report.trouble().isEmpty(), report.trouble());
            report.records().forEach(this::take);
            isAtEnd = report.isAtEnd();
        }
        for (Rival rival : rivals) {
            rival.payer.confirmed.forEach(reference -> require(
                    recorded.containsKey(reference),
                    "history " + rival.history + " confirmed withdrawal " + reference + " before it was recorded"));
        }
    }

    private void take(PayoutRecord record) {
        cursor = cursor.after(record);
        if (record.content() instanceof Claim claim) {
            require(claim.epoch() > lastClaim.epoch(), "an epoch did not rise");
            lastClaim = claim;
        } else if (record.content() instanceof Paid(long history, List<Payout> payouts, var _)) {
            require(history == lastClaim.history(), "history " + history + " paid after it was superseded");
            payouts.forEach(payout -> require(
                    recorded.put(payout.source().reference(), payout) == null,
                    "withdrawal " + payout.source().reference() + " was paid twice"));
        }
    }

    private <T> T answer(Supplier<CompletableFuture<T>> question) {
        return waits().answer(question);
    }

    private void await(String goal, BooleanSupplier isReached) {
        waits().await(goal, isReached);
    }

    private Waits waits() {
        return new Waits(world, PATIENCE, () -> runFor(GLANCE), () -> "");
    }

    void runFor(Duration time) {
        for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
            world.runFor(GLANCE);
            judge();
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Failure(otherwise);
        }
    }
}
