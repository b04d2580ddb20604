package kestrel.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import kestrel.log.Archive;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about the market's history, on a worker of their own, so that they neither wait for long searches of the ledger nor
 * hold those up. An answer starts as the {@link Historian}'s do.
 */
final class MarketHistorian implements Agent {
    /** After this it answers from what the ledger has, so that a settlement which lags still shows the past. */
    private static final long WAIT_NANOS = 200_000_000;

    private static final long GIVE_UP_NANOS = 5 * WAIT_NANOS;
    /** The ledger's time moves only with the logs, so on an idle venue a question has funds move it once it is this old. */
    private static final long STALE_MICROS = 1_000_000;

    private static final long POLL_NANOS = 1_000_000;

    private final class Asked extends Question {
        long throughStamp;
        final MarketQuery query;

        /** Where the ledger ended when its watermark was {@link #asOfStamp}. */
        long end = -1;

        long asOfStamp;

        @Nullable
        Segments segments;

        private @Nullable MarketPage page;
        private String problem = "";

        Asked(Decoder question, Mesh.Caller caller, long askedNanos) {
            super(caller, askedNanos);
            throughStamp = question.i64();
            query = MarketQuery.read(question);
        }

        @Override
        String keyId() {
            return query.keyId();
        }

        @Override
        long patienceNanos() {
            return TimeUnit.MILLISECONDS.toNanos(MarketQuery.PATIENCE_MILLIS);
        }

        @Override
        boolean work() {
            try {
                MarketIndex.View view = index.view();
                parts.catchUp(view, ledger.open(Objects.requireNonNull(segments), archive, Math.max(end, view.end())));
                page = MarketSearch.run(query, parts, asOfStamp);
                parts.rest();
            } catch (MarketFile.Damaged
                    | MergedFile.Damaged
                    | LogFiles.Unreadable
                    | UncheckedIOException
                    | MalformedException e) {
                if (e instanceof MarketFile.Damaged damaged) {
                    index.onDamaged(damaged.span);
                }
                parts.forget();
                page = null;
                problem = String.valueOf(e.getMessage());
            }
            return true;
        }

        @Override
        void writeAnswer(Encoder out) {
            if (page == null) {
                out.raw(failure(problem));
            } else {
                page.write(out.code(Historian.Answer.FOUND));
            }
        }
    }

    private final Host host;
    private final Archive archive;
    private final MarketIndex index;
    private final LongConsumer demand;
    private long demandedStamp;
    private long nextDemandNanos = Long.MIN_VALUE;
    private final List<Asked> waiting = new ArrayList<>();
    private final SearchTurns turns;

    // These belong to the worker.
    private final LogFiles ledger;
    private final MarketParts parts;

    /** @param demand has funds commit a later stamp than the one given */
    MarketHistorian(Host host, Archive archive, MarketIndex index, LogFiles ledger, LongConsumer demand) {
        this.demand = demand;
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.ledger = ledger;
        parts = new MarketParts(index);
        turns = SearchTurns.of(host, "market-history");
        host.mesh()
                .onLongCall(
                        MessageType.ASK_MARKET,
                        (question, caller) -> waiting.add(
                                new Asked(question, caller, host.platform().nanos())));
    }

    @Override
    public long step(long nowNanos) {
        if (!waiting.isEmpty()) {
            waiting.removeIf(asked -> start(asked, nowNanos));
        }
        long nextNanos = turns.step(nowNanos);
        return waiting.isEmpty() ? nextNanos : nowNanos + POLL_NANOS;
    }

    /** Returns false while the question waits for the ledger to reach its stamp, and then its files. */
    private boolean start(Asked asked, long nowNanos) {
        Source source = host.source(ServiceNames.SETTLEMENT);
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null || nowNanos - asked.askedNanos >= GIVE_UP_NANOS) {
            asked.caller.answer(Question.failure("it has no ledger to read now"));
            return true;
        }
        if (asked.end < 0 && source.watermark() > 0 && nowNanos - asked.askedNanos < WAIT_NANOS) {
            moveTimeIfStale(asked, source.watermark(), nowNanos);
        }
        if (asked.end < 0
                && source.watermark() > 0
                && (source.watermark() >= asked.throughStamp || nowNanos - asked.askedNanos >= WAIT_NANOS)) {
            asked.end = source.visible();
            asked.asOfStamp = source.watermark();
        }
        if (asked.end < 0) {
            return false;
        } else if (log.stored() < asked.end) {
            log.spill();
            return false;
        }
        asked.segments = log.segments();
        turns.add(asked);
        return true;
    }

    private void moveTimeIfStale(Asked asked, long watermark, long nowNanos) {
        if (host.platform().wallMicros() - Stamp.micros(watermark) > STALE_MICROS) {
            if (nowNanos >= nextDemandNanos) {
                nextDemandNanos = nowNanos + 1000 * STALE_MICROS;
                demandedStamp = watermark + 1;
                demand.accept(demandedStamp);
            }
            asked.throughStamp = Math.max(asked.throughStamp, demandedStamp);
        }
    }
}
