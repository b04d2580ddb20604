package kestrel.bench.stages;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import kestrel.bench.Target;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.StageMarks.Mark;
import kestrel.pipeline.health.StageMarks.Question;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/** Collects the processes' marks during a run, and reads their clocks, so that all can be put on this machine's. */
public final class StageTimes implements Agent, AutoCloseable {
    private static final long TURN_NANOS = 50_000_000;
    /** The other turns read the clocks. A question that followed a long answer would have an uneven round trip. */
    private static final int TURNS_PER_FETCH = 4;

    private final LoopThread thread;
    private final Inspector inspector;
    private final Map<String, RemoteClock> clocks = new LinkedHashMap<>();
    private final Passages passages = new Passages();
    private long turnAtNanos;
    private long turns;

    public StageTimes(Target target) {
        target.folder().names().forEach(name -> clocks.put(name, new RemoteClock()));
        CompletableFuture<Agent> self = new CompletableFuture<>();
        CompletableFuture<Inspector> made = new CompletableFuture<>();
        thread = LoopThread.start("stages", EventLoop.Options.defaults().withNotes(_ -> {}), loop -> {
            made.complete(new Inspector(loop, target.folder().spec()));
            return nowNanos -> self.getNow(_ -> 0).step(nowNanos);
        });
        inspector = made.join();
        self.complete(this);
    }

    @Override
    public long step(long nowNanos) {
        if (nowNanos >= turnAtNanos) {
            turnAtNanos = nowNanos + TURN_NANOS;
            if (++turns % TURNS_PER_FETCH == 0) {
                var _ = fetch(Question.GO_ON);
            } else {
                clocks.forEach(this::read);
            }
        }
        return Math.min(turnAtNanos, inspector.step(nowNanos));
    }

    public void report(List<Journey> journeys, BiConsumer<String, Object> figures) {
        thread.await(thread.call(() -> {
            turnAtNanos = IDLE;
            return fetch(Question.STOP);
        }));
        thread.await(thread.call(() -> {
            new StageReport(journeys.stream().flatMap(passages::follow).toList()).addTo(figures);
            for (int i = 0; i < kestrel.protocol.V.N; i++) {
                int v = i;
                figures.accept("variant_" + v, new StageReport(journeys.stream().filter(j -> kestrel.protocol.V.at(j.dueNanos()) == v).flatMap(passages::follow).toList()).brief());
            }
            return CompletableFuture.completedFuture(true);
        }));
    }

    @Override
    public void close() {
        thread.close();
    }

    private void read(String process, RemoteClock clock) {
        long askedMicros = System.nanoTime() / 1000;
        inspector.call(process, MessageType.STAGE_MARKS, new Encoder().code(Question.CLOCK), answer -> {
            if (answer != null) {
                clock.add(askedMicros, answer.i64(), System.nanoTime() / 1000);
            }
        });
    }

    private CompletableFuture<Void> fetch(Question question) {
        return CompletableFuture.allOf(
                clocks.keySet().stream().map(name -> fetch(name, question)).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Boolean> fetch(String process, Question question) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        inspector.call(process, MessageType.STAGE_MARKS, new Encoder().code(question), answer -> {
            RemoteClock clock = clocks.get(process);
            if (answer != null && clock != null && clock.isKnown()) {
                long aheadMicros = clock.aheadMicros();
                while (answer.hasRemaining()) {
                    passages.add(process, Mark.read(answer), aheadMicros);
                }
            }
            answered.complete(true);
        });
        return answered;
    }
}
