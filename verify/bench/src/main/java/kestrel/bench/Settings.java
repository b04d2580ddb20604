package kestrel.bench;

import java.time.Duration;
import kestrel.bench.api.ApiKind;
import kestrel.bench.fleet.Fleet;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Workload;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;

/** The choices for one run's traffic. Zero leaves a count to be chosen from the others. */
public final class Settings {
    private static final int MANY_CONNECTIONS = 10_000;
    private static final int MAX_CONNECTIONS = 100_000;
    private static final int MIN_ACCOUNTS_PER_CONNECTION = 2;
    private static final int MIN_ACCOUNTS_PER_THREAD = 100;

    public Workload workload = Workload.DEFAULT;
    public ApiKind api = ApiKind.BINARY;
    public long rate = 300_000;
    /** The highest rate of a run whose rate changes. */
    public long peakRate;

    /** Whether the rate rises from a tenth during the first half of the warm-up. */
    public boolean ramp;

    public long seed;
    public long accounts = 2_000_000;
    /** How many of the listed pairs trade; zero for all. */
    public int pairs;

    /** How many of those, from the last, are left to a scenario's own clients. */
    public int guestPairs;

    public int connections;
    /** On each machine that sends. */
    public int threads;

    /** Null to send from this machine. */
    public Fleet.@Nullable Plan fleet;

    public int checkerThreads;

    /** Whether the record is only kept while the traffic runs, and checked afterwards. */
    public boolean checkLater;

    public Duration warmUp = Duration.ofSeconds(10);
    /** Orders that rest on the busiest pair before the traffic starts. */
    public long deepOrders;
    /** Whether the sending threads keep their cores busy. */
    public boolean spin;
    /** Whether a sample of fills is followed by a balance read on another gateway. */
    public boolean readAfterFills;
    /** Whether the run ends by cancelling every order, and checking that nothing stays locked. */
    public boolean cancelEverything;

    /** Whether the first gateway is killed halfway through the measured time. */
    public boolean killGateway;

    /** Whether to report where requests spend their time. */
    public boolean stages;

    /** Runs when the accounts are funded, just before the traffic starts. */
    public Runnable beforeTraffic = () -> {};

    /** For a small run that takes the same paths through the senders and the checker. */
    public Settings scaledDown(long fewAccounts, long highestRate) {
        Settings small = new Settings();
        small.workload = workload == Workload.MANY_CONNECTIONS ? Workload.DEFAULT : workload;
        small.rate = Math.min(rate, highestRate);
        small.accounts = fewAccounts;
        small.checkLater = checkLater;
        small.readAfterFills = readAfterFills;
        small.warmUp = Duration.ZERO;
        return small;
    }

    /** Throws if a choice is out of range, so that no cluster is started in vain. */
    public void validate() {
        require(rate >= 1 && rate <= 100_000_000, "--rate must be from 1 to 100000000");
        require(
                accounts >= Population.MIN_ACCOUNTS && accounts <= 1_000_000_000,
                "--accounts must be from " + Population.MIN_ACCOUNTS + " to 1000000000");
        require(pairs >= 0 && checkerThreads >= 0, "--pairs and --checker-threads cannot be negative");
        require(threads >= 0 && threads <= Population.MAKERS, "--threads must be from 1 to " + Population.MAKERS);
        require(
                connectionCount() >= threadCount() && connectionCount() <= accounts / MIN_ACCOUNTS_PER_CONNECTION,
                "--connections must be from the number of threads to half the number of accounts");
        require(connections <= MAX_CONNECTIONS, "--connections can be at most " + MAX_CONNECTIONS);
        require(
                threadCount() <= accounts / MIN_ACCOUNTS_PER_THREAD,
                "each sending thread needs " + MIN_ACCOUNTS_PER_THREAD + " accounts");
        require(
                api.each().size() == 1
                        || connectionCount() % (threadCount() * api.each().size()) == 0,
                "with several APIs, --connections must be a multiple of their number times the threads");
        require(fleet == null || !checkLater, "--check-later is for a run that sends from this machine");
        require(workload != Workload.QUOTES || api == ApiKind.BINARY, "--workload quotes uses only the binary API");
        require(!stages || api == ApiKind.BINARY, "--stages times only the binary API");
        require(
                !workload.hasSideShow() || (fleet == null && !stages),
                "--workload " + workload + " cannot go with --generators or --stages");
        require(!(stages && killGateway), "--stages cannot go with --kill-gateway");
        require(!warmUp.isNegative(), "--warmup cannot be negative");
        require(deepOrders >= 0 && deepOrders <= 1_000_000_000, "--resting-orders must be from 0 to 1000000000");
    }

    /** The counts chosen divide the ten market makers evenly. */
    int threadCount() {
        if (fleet != null) {
            return fleet.generators() * (threads > 0 ? threads : 2);
        }
        if (threads > 0) {
            return threads;
        }
        long peak = Math.max(rate, peakRate);
        int wanted = peak <= 50_000 ? 1 : peak <= 600_000 ? 2 : peak <= 2_500_000 ? 5 : 10;
        // A message in text costs its sender some five times as much, and two threads would be the tail.
        wanted = (api == ApiKind.FIX || api == ApiKind.WEBSOCKET) && peak > 120_000 ? Math.max(wanted, 5) : wanted;
        // Nearly every message to or from a crowd costs a system call.
        wanted = (workload == Workload.MANY_CONNECTIONS || connections >= MANY_CONNECTIONS / 10) && wanted == 2
                ? 5
                : wanted;
        return Math.min(Math.min(wanted, Math.max(1, cores() / 2)), connections > 0 ? connections : wanted);
    }

    int connectionCount() {
        int usual = workload == Workload.MANY_CONNECTIONS
                ? MANY_CONNECTIONS
                : Math.max(2, api.each().size()) * threadCount();
        return connections != 0 ? connections : usual;
    }

    /** Generous, since a checker that falls far behind stops the senders, and idle threads cost little. */
    int checkerThreadCount() {
        return checkerThreads > 0
                ? checkerThreads
                : Math.clamp(Math.max(rate, peakRate) / 50_000, 2, Math.max(2, cores() / 2));
    }

    private static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new CommandException(problem);
        }
    }
}
