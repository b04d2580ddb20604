package kestrel.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveWatch;
import kestrel.pipeline.Host;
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
    private static final int MAX_QUESTIONS = 256;

    /** After this it answers from what the ledger has, so that a settlement which lags still shows the past. */
    private static final long WAIT_NANOS = 200_000_000;

    private static final long GIVE_UP_NANOS = 5 * WAIT_NANOS;
    /** The ledger's time moves only with the logs, so on an idle venue a question has funds move it once it is this old. */
    private static final long STALE_MICROS = 1_000_000;

    private static final long POLL_NANOS = 1_000_000;

    private static final class Asked {
        long throughStamp;
        final MarketQuery query;
        final Consumer<Encoder> answer;
        final long askedNanos;

        /** Where the ledger ended when its watermark was {@link #asOfStamp}. */
        long end = -1;

        long asOfStamp;

        Asked(Decoder question, Consumer<Encoder> answer, long askedNanos) {
            throughStamp = question.i64();
            query = MarketQuery.read(question);
            this.answer = answer;
            this.askedNanos = askedNanos;
        }
    }

    private final Host host;
    private final Archive archive;
    private final MarketIndex index;
    private final LongConsumer demand;
    private long demandedStamp;
    private long nextDemandNanos = Long.MIN_VALUE;
    private final List<Asked> waiting = new ArrayList<>();
    private final List<Asked> running = new ArrayList<>();
    private ArchiveWatch.@Nullable Watched worker;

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
        host.mesh().onCall(MessageType.ASK_MARKET, (question, answer) -> {
            if (waiting.size() + running.size() < MAX_QUESTIONS) {
                waiting.add(new Asked(question, answer, host.platform().nanos()));
            } else {
                answer.accept(failure("it has too many questions"));
            }
        });
    }

    @Override
    public long step(long nowNanos) {
        if (worker != null && worker.isHung()) {
            Stream.concat(running.stream(), waiting.stream())
                    .forEach(asked -> asked.answer.accept(failure("its archive does not answer")));
            running.clear();
            waiting.clear();
        }
        if (waiting.isEmpty()) {
            return IDLE;
        }
        waiting.removeIf(asked -> start(asked, nowNanos));
        return waiting.isEmpty() ? IDLE : nowNanos + POLL_NANOS;
    }

    /** Returns false while the question waits for the ledger to reach its stamp, and then its files. */
    private boolean start(Asked asked, long nowNanos) {
        Source source = host.source(ServiceNames.SETTLEMENT);
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null || nowNanos - asked.askedNanos >= GIVE_UP_NANOS) {
            asked.answer.accept(failure("it has no ledger to read now"));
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
        worker = worker != null ? worker : host.archiveWatch.newWorker("market-history");
        running.add(asked);
        worker.submit(() -> search(asked, log.segments()), out -> {
            if (running.remove(asked)) {
                asked.answer.accept(out);
            }
        });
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

    private Encoder search(Asked asked, Segments segments) {
        try {
            MarketIndex.View view = index.view();
            parts.catchUp(view, ledger.open(segments, archive::segments, Math.max(asked.end, view.end())));
            Encoder out = new Encoder().code(Historian.Answer.FOUND);
            MarketSearch.run(asked.query, parts, asked.asOfStamp).write(out);
            parts.rest();
            return out;
        } catch (MarketFile.Damaged | LogFiles.Unreadable | UncheckedIOException | MalformedException e) {
            if (e instanceof MarketFile.Damaged damaged) {
                index.onDamaged(damaged.span);
            }
            parts.forget();
            return failure(String.valueOf(e.getMessage()));
        }
    }

    private static Encoder failure(String why) {
        return new Encoder().code(Historian.Answer.FAILED).text(why);
    }
}
