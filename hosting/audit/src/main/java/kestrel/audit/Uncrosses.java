package kestrel.audit;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import kestrel.cluster.CommandException;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.LoopThread;

/**
 * Makes a read of the ledger for a past period wait until any auction that began to uncross in that period has been
 * booked in full. All trades of an uncross bear the time of its start, but a long one is booked in pieces under later
 * stamps, so a period that is over can still gain rows.
 */
final class Uncrosses {
    /** What a twin said. The time is that of the uncross which it is amid, or zero. */
    record Word(long watermark, long startMicros) {}

    private final Placement placement;
    private final BiFunction<String, Integer, Optional<Word>> ask;
    private final Duration patience;
    private final ProgressTimeout forLinks;

    Uncrosses(Placement placement, BiFunction<String, Integer, Optional<Word>> ask, Duration patience) {
        this.placement = placement;
        this.ask = ask;
        this.patience = patience;
        forLinks = new ProgressTimeout(Collections.min(List.of(patience, RemoteCluster.CONNECT_TIME)));
    }

    /** See {@link #await(long, long)}. */
    static void await(LoopThread loop, Inspector inspector, long toStamp) {
        // An uncross that has begun is in the order log, whichever partition is away.
        long told = ToldStamp.await(loop, inspector, Accounts.none());
        Placement placement =
                loop.call(() -> Objects.requireNonNull(inspector.venue()).placement());
        BiFunction<String, Integer, Optional<Word>> ask = (twin, shard) -> {
            CompletableFuture<Optional<Word>> word = new CompletableFuture<>();
            loop.post(() -> inspector.call(twin, MessageType.ASK_UNCROSS, new Encoder().varint(shard), answer -> {
                Optional<Word> said = Optional.ofNullable(answer)
                        .filter(Decoder::hasRemaining)
                        .map(in -> new Word(in.i64(), in.i64()));
                if (said.filter(one -> one.watermark < told).isPresent()) {
                    inspector.demand(told);
                }
                word.complete(said);
            }));
            return loop.await(word);
        };
        new Uncrosses(placement, ask, ProgressTimeout.RECOVERY).await(told, toStamp);
    }

    /**
     * Returns once each uncross has ended that began by one stamp, and before another.
     *
     * @param toStamp the period's end. A period with none is not final anyway, so it waits for no shard that is down or set aside
     */
    void await(long told, long toStamp) {
        // The transfer lane comes last before settlement.
        for (int shard = 0; shard < placement.settlementIndex() - 1; shard++) {
            await(shard, told, toStamp);
        }
    }

    private void await(int shard, long told, long toStamp) {
        boolean isFinal = toStamp != Long.MAX_VALUE;
        long last = Math.min(told, toStamp - 1);
        if (!isFinal && placement.asideFrom(shard) != 0) {
            return;
        }
        ProgressTimeout forProgress = new ProgressTimeout(patience);
        while (true) {
            long reached = -1;
            for (String twin : placement.twins().get(shard)) {
                Word word = ask.apply(twin, shard).orElse(new Word(-1, 0));
                if (word.watermark >= last && (word.startMicros == 0 || word.startMicros > Stamp.micros(last))) {
                    return;
                }
                reached = Math.max(reached, word.watermark);
            }
            if (!isFinal && reached < 0 && forLinks.isOver("")) {
                return;
            }
            // A shard that is set aside passes stamps, and does no work.
            if (!forProgress.waitMore(placement.asideFrom(shard) == 0 ? reached : 0)) {
                throw new CommandException(
                        ServiceNames.shard(shard)
                                + " may have trades of this period still to make, and is down, stalled or set aside; see kestrel status");
            }
        }
    }
}
