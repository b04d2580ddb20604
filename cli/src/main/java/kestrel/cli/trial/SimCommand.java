package kestrel.cli.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Words;
import kestrel.simulator.Batch;
import kestrel.simulator.Feature;
import kestrel.simulator.PreviousRelease;
import kestrel.simulator.Result;
import kestrel.simulator.Rivals;
import kestrel.simulator.Run;
import kestrel.simulator.TwoSites;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sim", description = "Runs the whole cluster, under faults, in the deterministic simulator.")
public final class SimCommand implements Runnable {
    private static final int MOST_MACHINES = 1000;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: a fresh one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

    @Option(names = "--runs", paramLabel = "N", description = "How many seeds to run (default: 1, with its trace).")
    int runs = 1;

    @Option(names = "--machines", paramLabel = "N", description = "The cluster's size (default: 10 to 19, by seed).")
    int machines;

    @Option(names = "--threads", paramLabel = "N", description = "Runs at a time (default: by cores and heap).")
    @Nullable
    Integer threads;

    @Option(names = "--clients", description = "Add every request and report to a single run's trace.")
    boolean withClients;

    /**
     * Its first 250 seeds found two old bugs (journal/fix.md). It is off so that a plain run spends its time on the
     * core; what it costs was not measured. Use it after a change to FIX, the client or the session stores.
     */
    @Option(names = "--fix", description = "Add FIX sessions, and hold what they are told against the ledger.")
    boolean withFix;

    /** It is off so that a seed keeps its story (journal/auctions.md). Use it after a change to matching or to funds' feedback. */
    @Option(names = "--auctions", description = "Give pairs breakers that the traffic trips, and hold auctions.")
    boolean withAuctions;

    /** It is off so that a seed keeps its story (journal/quotes.md). Use it after a change to matching or to funds. */
    @Option(names = "--quotes", description = "Have traders quote ladders too, and set their protection.")
    boolean withQuotes;

    /** Off for the same reason (journal/stops.md). Use it after a change to matching or to funds' feedback. */
    @Option(names = "--stops", description = "Have traders place and move stops too.")
    boolean withStops;

    /**
     * It makes some twenty times as many undos, but leaves less time for other faults to meet a working cluster (journal/undo.md). Use it
     * after a change to elections, or to what funds keeps outside its tables.
     */
    @Option(names = "--wrong-elections", description = "Also depose healthy leaders many times a second.")
    boolean withWrongElections;

    /** Off so that a seed keeps its story (journal/judging-terms.md). Use it after a change to fees, the self-trade rule or the makers' limits. */
    @Option(
            names = "--terms",
            description = "Set fee classes and firms. With --quotes, makers also limit their value across pairs.")
    boolean withTerms;

    /** Off for the same reason (journal/relisting.md). Use it after a change to how pairs are named or numbered. */
    @Option(names = "--relist", description = "Relist and delist pairs.")
    boolean withRelist;

    /** Off for the same reason (journal/buying-by-amount.md). Use it after a change to market orders or their reports. */
    @Option(names = "--amounts", description = "Have traders buy by amount too.")
    boolean withAmounts;

    /** Off for the same reason (journal/one-cancels-the-other.md). Use it after a change to matching, to locks or to orders' states. */
    @Option(names = "--oco", description = "Have traders place and replace oco orders too.")
    boolean withOco;

    /** Off for the same reason (journal/trailing-stops.md). Use it after a change to stops. */
    @Option(names = "--trails", description = "Have traders place and replace trailing stops too.")
    boolean withTrails;

    /** Off for the same reason (journal/icebergs.md). Use it after a change to sweeps or to the uncross. */
    @Option(names = "--icebergs", description = "Have traders place icebergs too.")
    boolean withIcebergs;

    /** Off for the same reason. Use it before a release. */
    @Option(
            names = "--everything",
            description =
                    "All of that traffic, with halts and changes of breakers. With --fix, the quotes are MassQuotes.")
    boolean withEverything;

    /** It keeps the books thin, so it is no part of {@code --everything}. Use both after adding an order type (journal/expiry-at-the-fill.md). */
    @Option(names = "--expiries", description = "Have many orders expire together, twenty times a second.")
    boolean withExpiries;

    /**
     * It finds formats and rules on which two releases disagree, and is off since it needs a second build
     * (journal/rolling-upgrades.md). Use it before a release.
     */
    @Option(
            names = "--upgrade-from",
            paramLabel = "LIB",
            description = "The folder with the previous release's jars. Machines change between the two in the storm.")
    @Nullable
    Path upgradeFrom;

    /** It is off since these are other stories, with twice the machines (journal/standby.md). Use it after a change to the consensus. */
    @Option(names = "--sites", description = "Run two sites and a witness through outages and promotions instead.")
    boolean withSites;

    /** It is off for the same reason, with three times the machines (journal/payout-log.md). Use it after a change to payouts or restores. */
    @Option(names = "--rivals", description = "Run a venue beside two restored ones that race for its witness instead.")
    boolean withRivals;

    @Option(names = "--until-failure", description = "Start no more runs once one has failed.")
    boolean untilFailure;

    private @Nullable PreviousRelease previous;

    @Override
    public void run() {
        if (runs < 1 || (threads != null && threads < 1)) {
            throw new CommandException("--runs and --threads must be at least 1");
        }
        if (machines != 0 && (machines < Batch.LEAST_MACHINES || machines > MOST_MACHINES)) {
            throw new CommandException("--machines must be from " + Batch.LEAST_MACHINES + " to " + MOST_MACHINES);
        }
        previous = upgradeFrom == null ? null : loadPrevious(upgradeFrom);
        if ((withSites || withRivals)
                && ((withSites && withRivals)
                        || machines != 0
                        || withFix
                        || !features().isEmpty()
                        || upgradeFrom != null)) {
            throw new CommandException(
                    "--sites does not go with --rivals, and neither with --machines, --upgrade-from or an option that adds traffic");
        }
        System.out.println(runs == 1 ? "seed " + seed : "seeds " + seed + " to " + (seed + runs - 1));
        Batch batch = runs == 1 ? runOne() : runMany();
        System.out.println(batch.summary());
        if (!batch.failures().isEmpty()) {
            throw new CommandException(batch.failures().size() + " of " + runs
                    + " runs failed; for a trace, run: kestrel sim --seed "
                    + batch.failures().getFirst().seed() + (machines == 0 ? "" : " --machines " + machines)
                    + (withFix ? " --fix" : "")
                    + (withEverything ? " --everything" : "")
                    + namedFeatures().stream()
                            .map(feature -> " --" + Words.of(feature).replace('_', '-'))
                            .collect(Collectors.joining())
                    + (withSites ? " --sites" : "")
                    + (withRivals ? " --rivals" : "")
                    + (upgradeFrom == null ? "" : " --upgrade-from " + upgradeFrom));
        }
        // A cluster of a given size neither grows nor has drills.
        if (machines == 0
                && !withSites
                && !withRivals
                && runs >= Batch.RUNS_THAT_REACH_EVERY_PATH
                && !batch.missedPaths().isEmpty()) {
            throw new CommandException("no run reached " + batch.missedPaths());
        }
    }

    private PreviousRelease loadPrevious(Path lib) {
        if (withFix || !Set.of(Feature.AUCTIONS, Feature.QUOTES).containsAll(features())) {
            throw new CommandException(
                    "--upgrade-from cannot go with --fix, nor with more traffic than --auctions and --quotes");
        }
        try {
            return PreviousRelease.load(lib);
        } catch (IOException e) {
            throw CommandException.cannot("read", lib, e);
        } catch (IllegalArgumentException e) {
            throw new CommandException(lib + ": " + e.getMessage(), e);
        }
    }

    private Set<Feature> features() {
        Set<Feature> features = namedFeatures();
        if (withEverything) {
            features.addAll(Feature.all(withFix));
        }
        return features;
    }

    private Set<Feature> namedFeatures() {
        Set<Feature> features = EnumSet.allOf(Feature.class);
        features.removeIf(feature -> !switch (feature) {
            case AUCTIONS -> withAuctions;
            case QUOTES -> withQuotes;
            case STOPS -> withStops;
            case TERMS -> withTerms;
            case WRONG_ELECTIONS -> withWrongElections;
            case RELIST -> withRelist;
            case AMOUNTS -> withAmounts;
            case OCO -> withOco;
            case ICEBERGS -> withIcebergs;
            case TRAILS -> withTrails;
            case EXPIRIES -> withExpiries;
            case HALTS, MASS_QUOTES -> false;
        });
        return features;
    }

    private Batch runOne() {
        Result result = play(seed, new Run.Trace(System.out::println, withClients));
        tellIfFailed(result);
        return Batch.of(result);
    }

    private Batch runMany() {
        Progress progress = new Progress("runs", runs);
        AtomicLong done = new AtomicLong();
        int atOnce = Math.min(threads != null ? threads : Batch.threadsFor(machines), runs);
        return Batch.run(seed, runs, each -> play(each, null), atOnce, untilFailure, result -> {
            tellIfFailed(result);
            progress.update(done.incrementAndGet());
        });
    }

    private Result play(long oneSeed, Run.@Nullable Trace trace) {
        if (previous != null) {
            return Run.withUpgrade(oneSeed, machines, features(), previous, trace);
        }

        if (withSites) {
            return TwoSites.forSeed(oneSeed, trace);
        }
        if (withRivals) {
            return Rivals.forSeed(oneSeed, trace);
        }
        return !features().isEmpty()
                ? Run.with(features(), oneSeed, machines, withFix, trace)
                : Run.forSeed(oneSeed, machines, withFix, trace);
    }

    private static void tellIfFailed(Result result) {
        if (result.failed()) {
            System.out.println("seed " + result.seed() + " failed: " + result.failure());
        }
    }
}
