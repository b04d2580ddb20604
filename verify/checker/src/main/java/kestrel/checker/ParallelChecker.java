package kestrel.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import kestrel.checker.accounts.AccountStage;
import kestrel.checker.recording.Lane;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;
import kestrel.checker.recording.Spool;
import org.jspecify.annotations.Nullable;

/**
 * Checks on threads of its own, so that recording costs only a copy into a buffer. Half of the threads share the pairs,
 * and the rest share the accounts. A recording thread waits only when it is 256 MiB ahead of one of them.
 */
public final class ParallelChecker implements Checker {
    private static final int RECORDS_PER_TICK = 128;
    /** A backlog is taken from all lanes in steps, or one lane's reports would pile up waiting for another's. */
    private static final int MAX_TICKS_PER_PASS = 64;

    private static final int MAX_TICKS_AHEAD = 64 * MAX_TICKS_PER_PASS;
    private static final long IDLE_NANOS = 1_000_000;

    /** While a run goes on. Each wake of each thread takes time from the venue's cores. */
    private static final long FOLLOWING_NANOS = 5_000_000;

    private final Violations violations = new Violations();
    private final AtomicLong clock = new AtomicLong();
    private final List<PairStage> pairStages = new ArrayList<>();
    private final List<AccountStage> accountStages = new ArrayList<>();
    private final List<List<Lane>> pairInboxes = new ArrayList<>();
    /** For each pair stage, the tick below which it has sent everything on. */
    private final AtomicLongArray horizons;

    /** For each pair stage that checks later, the last cut that it has played. */
    private final AtomicLongArray played;

    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean finishing;
    private volatile boolean closed;

    /** Uses at least two threads. */
    public ParallelChecker(List<Pair> pairs, int threadCount) {
        this(pairs, threadCount, 0);
    }

    /**
     * With {@code spoolBytes} above zero it only keeps the histories, in that much memory, and checks them in {@link #finish}.
     * That leaves the cores to the venue while the traffic runs.
     */
    public ParallelChecker(List<Pair> pairs, int threadCount, long spoolBytes) {
        int pairThreads = Math.max(1, (threadCount + 1) / 2);
        int accountThreads = Math.max(1, threadCount / 2);
        horizons = new AtomicLongArray(pairThreads);
        played = new AtomicLongArray(pairThreads);
        AtomicLong spoolRoom = spoolBytes == 0 ? null : new AtomicLong(spoolBytes);
        List<List<Lane>> accountInboxes = new ArrayList<>();
        for (int i = 0; i < accountThreads; i++) {
            AccountStage stage = new AccountStage(violations, AccountStage.Room.share(accountThreads));
            List<Lane> inbox = new ArrayList<>();
            accountStages.add(stage);
            accountInboxes.add(inbox);
            addThread("checker-accounts-" + i, () -> checkAccounts(stage, inbox));
        }
        for (int i = 0; i < pairThreads; i++) {
            int index = i;
            PairStage stage = new PairStage(pairs, violations, lanesInto(accountInboxes), Work.PIECE);
            List<Lane> inbox = new CopyOnWriteArrayList<>();
            pairStages.add(stage);
            pairInboxes.add(inbox);
            addThread("checker-pairs-" + i, () -> checkPairs(index, stage, inbox, spoolRoom));
        }
        threads.forEach(Thread::start);
    }

    @Override
    public History newHistory() {
        return new Recorder(lanesInto(pairInboxes), clock, RECORDS_PER_TICK);
    }

    @Override
    public long violationCount() {
        throwIfFailed();
        return violations.count();
    }

    @Override
    public FinalState finish() {
        finishing = true;
        for (Thread thread : threads) {
            while (thread.isAlive()) {
                LockSupport.parkNanos(IDLE_NANOS);
            }
        }
        throwIfFailed();
        if (closed) {
            throw new IllegalStateException("the checker is closed");
        }
        return new Reconciliation(violations, pairStages, accountStages);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void checkPairs(int index, PairStage stage, List<Lane> inbox, @Nullable AtomicLong spoolRoom) {
        LongConsumer cuts = cut -> horizons.set(index, stage.cutAt(cut));
        if (spoolRoom == null) {
            follow(inbox, stage, cuts);
        } else {
            try (Spool spool = new Spool(spoolRoom)) {
                follow(inbox, spool, spool::cutAt);
                spool.play(stage, cuts.andThen(cut -> keepAbreast(index, cut)));
            }
            played.set(index, Long.MAX_VALUE);
        }
        stage.finish();
        horizons.set(index, Long.MAX_VALUE);
    }

    /** The effects of a stage that ran ahead would pile up, waiting for the others'. */
    private void keepAbreast(int index, long cut) {
        played.set(index, cut);
        while (!closed && cut - least(played) > MAX_TICKS_AHEAD) {
            LockSupport.parkNanos(IDLE_NANOS);
        }
    }

    /** Hands over the histories as they are recorded, until they end. */
    private void follow(List<Lane> inbox, Sink records, LongConsumer cuts) {
        long cut = 0;
        while (!closed) {
            boolean last = finishing;
            long now = clock.get();
            cut = Math.min(now, cut + MAX_TICKS_PER_PASS);
            drain(inbox, cut, records);
            cuts.accept(cut);
            if (cut == now) {
                if (last) {
                    return;
                }
                LockSupport.parkNanos(FOLLOWING_NANOS);
            }
        }
    }

    private void checkAccounts(AccountStage stage, List<Lane> inbox) {
        long swept = 0;
        while (!closed) {
            long horizon = least(horizons);
            drain(inbox, Long.MAX_VALUE, stage);
            if (horizon == Long.MAX_VALUE) {
                stage.finish();
                return;
            }
            stage.sweepTo(horizon);
            if (horizon == swept) {
                LockSupport.parkNanos(finishing ? IDLE_NANOS : FOLLOWING_NANOS);
            }
            swept = horizon;
        }
    }

    private static long least(AtomicLongArray values) {
        long least = Long.MAX_VALUE;
        for (int i = 0; i < values.length(); i++) {
            least = Math.min(least, values.get(i));
        }
        return least;
    }

    private static void drain(List<Lane> inbox, long lastTick, Sink sink) {
        for (int i = 0; i < inbox.size(); i++) {
            inbox.get(i).drain(lastTick, sink);
        }
    }

    private Sink[] lanesInto(List<List<Lane>> inboxes) {
        Sink[] lanes = new Sink[inboxes.size()];
        for (int i = 0; i < lanes.length; i++) {
            Lane lane = new Lane(() -> closed);
            inboxes.get(i).add(lane);
            lanes[i] = lane;
        }
        return lanes;
    }

    private void addThread(String name, Runnable work) {
        threads.add(Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((thread, cause) -> {
                    failure.compareAndSet(null, cause);
                    closed = true;
                })
                .unstarted(work));
    }

    private void throwIfFailed() {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IllegalStateException("the checker failed: " + cause, cause);
        }
    }
}
