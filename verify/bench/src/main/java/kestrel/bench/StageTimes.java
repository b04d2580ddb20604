package kestrel.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.StageMarks.Mark;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/**
 * Where requests spend their time. It joins the senders' times with the processes' by each batch's stamp, so on several
 * hosts it is only as good as their clocks.
 */
final class StageTimes implements Agent, AutoCloseable {
    private static final List<String> STAGES = List.of("deciding", "committing", "matching", "reporting");
    private static final long FETCH_GAP_NANOS = 200_000_000;

    private record Passage(String shard, long sealed) {}

    private final LoopThread thread;
    private final Inspector inspector;
    private final List<String> processes;
    private final Map<Passage, Long> committed = new HashMap<>();
    private final Map<Passage, Long> matched = new HashMap<>();
    private final List<Mark> marks = new ArrayList<>();
    private long fetchAtNanos;

    StageTimes(Target target) {
        processes = target.folder().members().stream()
                .filter(process -> process.role() != Role.GATEWAY)
                .map(ProcessSpec::name)
                .toList();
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
        if (nowNanos >= fetchAtNanos) {
            fetchAtNanos = nowNanos + FETCH_GAP_NANOS;
            var _ = fetch(true);
        }
        return Math.min(fetchAtNanos, inspector.step(nowNanos));
    }

    /** Adds the mean time in each stage, for the requests around the median and around the higher percentiles. */
    void report(List<Journey> journeys, BiConsumer<String, Object> figures) {
        thread.await(thread.call(() -> {
            fetchAtNanos = IDLE;
            return fetch(false);
        }));
        for (Mark mark : marks) {
            boolean ofShard = mark.lane() == StreamSpec.WHOLE;
            var passage = new Passage(ofShard ? mark.service() : ServiceNames.shard(mark.lane()), mark.stampMicros());
            (ofShard ? matched : committed).merge(passage, mark.ageMicros(), Math::min);
        }
        List<long[]> timed = new ArrayList<>();
        for (Journey journey : journeys) {
            var passage = new Passage(ServiceNames.shard(journey.shard()), journey.sealed());
            Long fed = committed.get(passage);
            Long out = matched.get(passage);
            if (fed != null && out != null) {
                long heard = journey.heard() - journey.sealed();
                timed.add(new long[] {journey.sealed() - journey.due(), fed, out - fed, heard - out});
            }
        }
        timed.sort(Comparator.comparingLong(stages -> Arrays.stream(stages).sum()));
        figures.accept("stages_p50_us", means(timed, 0.45, 0.55));
        figures.accept("stages_p99_us", means(timed, 0.985, 0.995));
        figures.accept("stages_p999_us", means(timed, 0.9985, 0.9995));
    }

    @Override
    public void close() {
        thread.close();
    }

    private CompletableFuture<Void> fetch(boolean goOn) {
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (String process : processes) {
            CompletableFuture<Boolean> answered = new CompletableFuture<>();
            answers.add(answered);
            inspector.call(process, MessageType.STAGE_MARKS, new Encoder().flag(goOn), answer -> {
                while (answer != null && answer.hasRemaining()) {
                    marks.add(Mark.read(answer));
                }
                answered.complete(true);
            });
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    }

    private static Map<String, Long> means(List<long[]> sorted, double from, double to) {
        List<long[]> band = sorted.subList((int) (sorted.size() * from), (int) (sorted.size() * to));
        Map<String, Long> means = new LinkedHashMap<>();
        for (String stage : STAGES) {
            int index = means.size();
            double mean =
                    band.stream().mapToLong(stages -> stages[index]).average().orElse(0);
            means.put(stage, Math.round(mean));
        }
        return means;
    }
}
