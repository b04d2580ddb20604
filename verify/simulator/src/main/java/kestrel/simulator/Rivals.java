package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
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
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetWitness;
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
 * die, and the witness comes and goes, and loses records. Nothing is confirmed that the witness lacks, only the last claimant records, no
 * reference is paid twice or after it has failed, and the winner's balances end as the deposits less every recorded payout. At last
 * the witness may be lost, and another restore books by hand.
 */
public final class Rivals {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration GLANCE = Duration.ofMillis(5);
    private static final String PLACE = "witness";
    private static final long FUNDS = 1_000_000;
    private static final int HUGE_PARTS = 64;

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

    /** By reference, the number of the record that has its payout. */
    private final Map<String, Long> recordNumbers = new TreeMap<>();

    /** By path, the contents of the records that the witness has been made to lose. */
    private final Map<String, byte[]> lost = new TreeMap<>();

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
        Rival first = start(History.FIRST, null, witness);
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
        failForReasonsThatARestoreUndoes(first);
        runFor(Dice.millis(random, 0, 1000));
        if (random.nextBoolean()) {
            loseRecords(first);
        }

        List<Rival> restored = List.of(start(7, earlier, witness), start(8, later, witness));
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
        if (random.nextInt(3) == 0) {
            bookByHand(earlier);
        }
    }

    private void failForReasonsThatARestoreUndoes(Rival rival) {
        var _ = answer(() -> rival.payer.client().operate(new SetFrozen(Payer.ACCOUNTS, true)));
        sent.add(new Row(Payer.ACCOUNTS, 0, -1));
        int index = sent.size() - 1;
        require(!answer(() -> rival.payer.withdraw(index)).failures().isEmpty(), "a frozen account has withdrawn");
        var _ = depositHuge(rival, "to the brim", 2 * HUGE_PARTS);
        require(!depositHuge(rival, "over the brim", 1).failures().isEmpty(), "an asset's total has overflowed");
    }

    private TransferBatch.Result depositHuge(Rival rival, String reference, int rows) {
        List<Row> all = Collections.nCopies(rows, new Row(Payer.ACCOUNTS + 1, 1, Long.MAX_VALUE / HUGE_PARTS));
        return answer(() -> rival.payer.client().transfer(new TransferBatch(reference, all), _ -> {}));
    }

    /** Takes some that the venue has read, and keeps that from putting them back until the others have had time to claim. */
    private void loseRecords(Rival rival) {
        long last = recordNumbers.getOrDefault(rival.payer.confirmed.getLast(), 0L) - 1;
        for (long number = Math.max(2, last - random.nextInt(40)); number <= last; number++) {
            String name = "/" + number + ".record";
            for (String path : witness.files("")) {
                if (path.endsWith(name)) {
                    lost.put(path, witness.readAll(path));
                    witness.deleteFromOutside(path);
                }
            }
        }
        rival.site.setWitness(WitnessMount.State.FAILING);
        world.after(Dice.millis(random, 0, 8000).toNanos(), () -> rival.site.setWitness(WitnessMount.State.MOUNTED));
    }

    /** Custody has paid all that the old witness has, so the new one may tell it to pay nothing else. */
    private void bookByHand(SimBackup backup) {
        SimDisk newWitness = new SimDisk(world.newRandom());
        rivals.forEach(rival -> rival.site.setWitness(WitnessMount.State.FAILING));
        Rival rival = start(9, backup, newWitness);
        rivals.remove(rival);
        var _ = answer(() -> rival.payer.client().operate(new SetWitness("new", lastClaim.epoch() + 1)));
        deposit(rival);
        recorded.keySet().stream()
                .map(Integer::valueOf)
                .sorted(Comparator.reverseOrder())
                .limit(10)
                .forEach(index -> {
                    TransferBatch.Result result = answer(() -> rival.payer.withdraw(index));
                    require(
                            result.isOnlyBooked() || result.repeated() > 0,
                            "the answer to the booking of withdrawal " + index + " confirms a new payout");
                });
        PayoutFiles newFiles = new PayoutFiles(_ -> newWitness, blueprint.spec().id());
        var _ = read(newFiles, new PayoutCursor("new", 0, 0), record -> {
            if (record.content() instanceof Paid paid) {
                paid.payouts()
                        .forEach(payout -> require(
                                payout.source().isOnlyBooked() || payout.id().history() == History.FIRST,
                                "custody pays withdrawal " + payout.source().reference() + " again"));
            }
        });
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

    private Rival start(long history, @Nullable SimBackup backup, SimDisk storage) {
        ClusterSpec spec = blueprint.spec();
        List<ProcessSpec> processes = spec.processes().stream()
                .map(process ->
                        process.movedTo(new Address(history + "-" + process.name(), 1), history + "-" + process.name()))
                .toList();
        ClusterSpec own = new ClusterSpec(spec.id(), "secret " + history, processes, spec.tuning());
        SimSite site = backup == null
                ? new SimSite(
                        world, blueprint, own, storage, mount -> new SiteSpec(_ -> mount, History.UNKNOWN, null, true))
                : new SimSite(
                        world,
                        blueprint,
                        own,
                        storage,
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
        await("the lost records to be put back", () -> lost.keySet().stream().allMatch(witness::exists));
        require(
                !depositHuge(winner, "over the brim", 1).failures().isEmpty(),
                "the rerun of a deposit that had failed has moved money");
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
        lost.forEach((path, bytes) -> require(
                !witness.exists(path) || Arrays.equals(witness.readAll(path), bytes),
                "another record was written in the place of " + path));
        cursor = read(files, cursor, this::take);
        for (Rival rival : rivals) {
            rival.payer.failed.forEach(reference ->
                    require(!recorded.containsKey(reference), "withdrawal " + reference + " was both failed and paid"));
            rival.payer.confirmed.forEach(reference -> require(
                    recorded.containsKey(reference),
                    "history " + rival.history + " confirmed withdrawal " + reference + " before it was recorded"));
        }
    }

    private static PayoutCursor read(PayoutFiles log, PayoutCursor from, Consumer<PayoutRecord> reader) {
        PayoutCursor at = from;
        for (boolean isAtEnd = false; !isAtEnd; ) {
            WitnessRequest.Report report = log.run(new WitnessRequest(at, null, true, null), 0);
            require(report.trouble().isEmpty(), report.trouble());
            for (PayoutRecord record : report.records()) {
                reader.accept(record);
                at = at.after(record);
            }
            isAtEnd = report.isAtEnd();
        }
        return at;
    }

    private void take(PayoutRecord record) {
        if (record.content() instanceof Claim claim) {
            require(claim.epoch() > lastClaim.epoch(), "an epoch did not rise");
            lastClaim = claim;
        } else if (record.content() instanceof Paid(long history, List<Payout> payouts, var _, var _)) {
            require(history == lastClaim.history(), "history " + history + " paid after it was superseded");
            payouts.forEach(payout -> recordNumbers.put(payout.source().reference(), record.number()));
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
