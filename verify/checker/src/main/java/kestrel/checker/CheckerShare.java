package kestrel.checker;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.checker.accounts.AccountStage;
import kestrel.checker.recording.Packer;
import kestrel.checker.recording.Unpacker;
import kestrel.checker.spread.Division;
import kestrel.checker.spread.Inlets;
import kestrel.checker.spread.Outlets;
import kestrel.checker.spread.Route;
import kestrel.checker.spread.Share;
import kestrel.checker.spread.SpreadListings;
import kestrel.checker.spread.Workers;

/**
 * Runs one machine's stages of a spread check, each on a thread.
 *
 * <p>The stages go through the record in rounds of equal time. A pair stage ends a round by sending a chunk to every account stage,
 * and an account stage takes a chunk from every pair stage. So no stage runs further ahead than its streams' buffers hold, and any
 * backlog stays with the recordings. Both sides go in the order of the stages' numbers, so they cannot deadlock, however little a
 * stream holds.
 */
public final class CheckerShare implements Share {
    /** A pair stage takes this much of each recording in turn. More would leave reports waiting, outside the processor's cache. */
    private static final long STEP_MICROS = 1_000;

    static final long ROUND_MICROS = 20 * STEP_MICROS;
    private static final int FIRST_CHUNK_BYTES = 1 << 12;
    private static final long POLL_MILLIS = 100;

    private final Division division;
    private final Inlets inlets;
    private final Outlets outlets;
    private final Violations violations = new Violations();
    private final Workers workers = new Workers();
    private final List<AtomicLong> cuts = new ArrayList<>();
    private final AtomicInteger stagesLeft;
    private final CompletableFuture<Tally> tally = new CompletableFuture<>();

    // Each thread makes its own stage, so that no two stages share a cache line. Guarded by this object.
    private final List<PairStage> pairStages = new ArrayList<>();
    private final Map<Integer, AccountStage> accountStages = new HashMap<>();

    /** Starts the threads. They end with their streams. */
    public CheckerShare(List<Pair> pairs, Division division, int share, Inlets inlets, Outlets outlets) {
        this.division = division;
        this.inlets = inlets;
        this.outlets = outlets;
        int accountThreads = (int) division.accountStagesOf(share).count();
        stagesLeft = new AtomicInteger((int) division.pairStagesOf(share).count() + accountThreads);
        division.pairStagesOf(share).forEach(index -> {
            AtomicLong cut = new AtomicLong();
            cuts.add(cut);
            workers.start("check-pairs-" + index, () -> checkPairs(index, pairs, cut));
        });
        AccountStage.Room room = AccountStage.Room.share(accountThreads).forMicroseconds();
        division.accountStagesOf(share)
                .forEach(index -> workers.start("check-accounts-" + index, () -> checkAccounts(index, room)));
        workers.start("check-listings", () -> reconcile(share));
    }

    @Override
    public Status status() {
        workers.throwIfFailed();
        long tick = stagesLeft.get() == 0
                ? Long.MAX_VALUE
                : cuts.stream().mapToLong(AtomicLong::get).min().orElseThrow();
        return new Status(tick, violations.count());
    }

    @Override
    public Tally tally() {
        while (!tally.isDone()) {
            workers.throwIfFailed();
            tally.thenApply(_ -> true)
                    .completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
        return tally.join();
    }

    private void checkPairs(int index, List<Pair> pairs, AtomicLong reached) throws IOException {
        Packer[] effects = new Packer[division.accountStages()];
        OutputStream[] streams = new OutputStream[effects.length];
        for (int to = 0; to < effects.length; to++) {
            effects[to] = new Packer(new byte[FIRST_CHUNK_BYTES]);
            streams[to] = outlets.open(Route.effects(index, to));
        }
        Unpacker[] recordings = new Unpacker[division.recordings()];
        for (int from = 0; from < recordings.length; from++) {
            recordings[from] = new Unpacker(inlets.open(Route.records(from, index)));
        }
        PairStage stage = new PairStage(pairs, violations, effects, Work.PIECE);
        stage.useMicroseconds();
        long cut = 0;
        for (long horizon = 0; horizon != Packer.ENDED; ) {
            do {
                cut += STEP_MICROS;
                for (Unpacker recording : recordings) {
                    recording.playBelow(cut, stage);
                }
                horizon = stage.cutAt(cut);
            } while (cut % ROUND_MICROS != 0);
            if (Arrays.stream(recordings).allMatch(Unpacker::hasEnded)) {
                stage.finish();
                horizon = Packer.ENDED;
            }
            for (int to = 0; to < effects.length; to++) {
                effects[to].send(horizon, streams[to]);
            }
            reached.set(cut);
        }
        synchronized (this) {
            pairStages.add(stage);
        }
        stagesLeft.decrementAndGet();
    }

    private void checkAccounts(int index, AccountStage.Room room) throws IOException {
        Unpacker[] sources = new Unpacker[division.pairStages()];
        for (int from = 0; from < sources.length; from++) {
            sources[from] = new Unpacker(inlets.open(Route.effects(from, index)));
        }
        AccountStage stage = new AccountStage(violations, room);
        for (long horizon = 0; horizon != Packer.ENDED; ) {
            stage.sweepTo(horizon);
            horizon = Packer.ENDED;
            for (Unpacker source : sources) {
                if (!source.hasEnded()) {
                    horizon = Math.min(horizon, source.playChunk(stage));
                }
            }
        }
        stage.finish();
        synchronized (this) {
            accountStages.put(index, stage);
        }
        stagesLeft.decrementAndGet();
    }

    /** The director opens the listings only once every stage has finished. */
    private void reconcile(int share) throws IOException {
        InputStream listings = inlets.open(Route.listings(share));
        Reconciliation state;
        synchronized (this) {
            state = new Reconciliation(violations, pairStages, accountStages, division.accountStages());
        }
        tally.complete(state.tally(SpreadListings.play(listings, state)));
    }
}
