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
 * One machine's part, or <em>share</em>, of a check that is too much work for one machine. The {@link Division} says
 * which stages each share has, and this runs each of them on a thread. Data flows through streams, which may cross
 * machines:
 *
 * <ol>
 *   <li>Each thread that sends load makes a <em>recording</em> of what it sent and got back.
 *   <li>A {@link PairStage} reads its pairs' part of every recording, and replays those requests on books of its own.
 *       It passes their <em>effects</em> on balances to the account stages.
 *   <li>An {@link AccountStage} reads its accounts' effects from every pair stage, and checks their balances and locks.
 *   <li>At the end, the machine that directs the check sends the venue's final <em>listings</em> of balances, orders
 *       and trades. The share compares them with its stages' state, and the result is its {@link Tally}.
 * </ol>
 *
 * <p>The stages keep in step by <em>rounds</em>, each of which covers the same length of recorded time. A pair stage
 * ends a round by sending one chunk to every account stage, and an account stage takes one chunk from every pair stage.
 * A chunk carries a <em>horizon</em>: the time before which its sender has no more effects to send.
 *
 * <p>So no stage runs further ahead than its streams' buffers hold, and any backlog stays with the recordings. Writers
 * and readers both go in the order of the stages' numbers, so they cannot deadlock, however little a stream holds.
 */
public final class CheckerShare implements Share {
    /**
     * A pair stage reads this much time from one recording before it turns to the next. With more, reports would wait
     * so long for those of other recordings that they would leave the processor's cache.
     */
    private static final long STEP_MICROS = 1_000;

    static final long ROUND_MICROS = 20 * STEP_MICROS;
    private static final int FIRST_CHUNK_BYTES = 1 << 12;
    private static final long POLL_MILLIS = 100;

    private final Division division;
    private final Inlets inlets;
    private final Outlets outlets;
    private final Violations violations = new Violations();
    private final Workers workers = new Workers();

    /** For each pair stage, the recorded time up to which it has read. The slowest is the share's progress. */
    private final List<AtomicLong> cuts = new ArrayList<>();

    private final AtomicInteger stagesLeft;
    private final CompletableFuture<Tally> tally = new CompletableFuture<>();

    // The stages that have finished, guarded by this object. Each is made by its own thread, so that no two share a
    // cache line, and is put here at its end.
    private final List<PairStage> pairStages = new ArrayList<>();
    private final Map<Integer, AccountStage> accountStages = new HashMap<>();

    /**
     * Starts the threads, each of which ends when its input does.
     *
     * @param share this share's number in the division
     * @param inlets opens the streams that its stages read
     * @param outlets opens the streams that they write
     */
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

    /** Waits in short spells, so that it throws if a thread has failed, where a plain wait would never end. */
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

    /**
     * A pair stage's thread. In each round it replays the recordings up to a later time, the <em>cut</em>, and sends
     * the effects. Its last chunks have the horizon {@link Packer#ENDED}.
     */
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

    /**
     * An account stage's thread. In each round it checks up to the earliest of the pair stages' horizons, since only
     * before that has it every effect.
     */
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

    /**
     * Compares the venue's final listings with the stages' state. Opening their stream waits for the director, which
     * sends them only once every stage has finished.
     */
    private void reconcile(int share) throws IOException {
        InputStream listings = inlets.open(Route.listings(share));
        Reconciliation state;
        synchronized (this) {
            state = new Reconciliation(violations, pairStages, accountStages, division.accountStages());
        }
        tally.complete(state.tally(SpreadListings.play(listings, state)));
    }
}
