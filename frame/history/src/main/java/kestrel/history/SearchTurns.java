package kestrel.history;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import kestrel.pipeline.ArchiveWatch;
import kestrel.pipeline.Host;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Shares one worker among keys. The next turn is that of the key which has had the least of the worker's time, so a key that asks little
 * waits for one turn, however much the others ask, and through however many gateways. A question that nobody waits for any more is dropped.
 */
final class SearchTurns implements Agent {
    /** While another question waits. */
    static final long TURN_NANOS = 10_000_000;

    /** From the question's arrival. A search then gives what it has, and where to go on. */
    static final long PAGE_NANOS = 1_000_000_000;

    static final int MAX_QUESTIONS = 1024;

    private static final class Line {
        final ArrayDeque<Question> questions = new ArrayDeque<>();
        /** The worker's time that it has had, counted from where the others stood when it came. */
        long spentNanos;
    }

    private final Supplier<Worker> workers;
    private final LongSupplier clock;
    private final Map<String, Line> lines = new LinkedHashMap<>();
    private final Encoder answer = new Encoder();
    private @Nullable Worker worker;
    private @Nullable Question running;
    private boolean isRunningRefused;
    private long startedNanos;
    private long leastSpentNanos;
    private int waiting;

    /** @param workers is asked once, at the first question */
    SearchTurns(Supplier<Worker> workers, LongSupplier clock) {
        this.workers = workers;
        this.clock = clock;
    }

    static SearchTurns of(Host host, String workerName) {
        return new SearchTurns(() -> host.archiveWatch.newWorker(workerName), host.platform()::nanos);
    }

    void add(Question question) {
        String key = question.keyId().isEmpty() ? "process " + question.caller.peer() : "key " + question.keyId();
        Line line = lines.computeIfAbsent(key, _ -> new Line());
        // A key may hold no more places than are left for the others.
        if (line.questions.size() >= MAX_QUESTIONS - waiting) {
            question.caller.answer(Question.later(0));
            return;
        }
        line.spentNanos = Math.max(line.spentNanos, leastSpentNanos);
        line.questions.add(question);
        waiting++;
        giveTurn();
    }

    @Override
    public long step(long nowNanos) {
        if (running == null) {
            return IDLE;
        }
        if (worker instanceof ArchiveWatch.Watched watched && watched.isHung()) {
            refuseAll(running, Question.failure("its archive does not answer"));
        }
        running.isPageDue = isPageDue(running, nowNanos);
        running.isTurnOver = isAbandoned(running, nowNanos) || (waiting > 0 && nowNanos - startedNanos >= TURN_NANOS);
        return nowNanos + TURN_NANOS;
    }

    private void refuseAll(Question stuck, Encoder refusal) {
        if (!isRunningRefused) {
            isRunningRefused = true;
            stuck.caller.answer(refusal);
        }
        lines.values().forEach(line -> {
            line.questions.forEach(question -> question.caller.answer(refusal));
            line.questions.clear();
        });
        waiting = 0;
    }

    private void giveTurn() {
        while (running == null && waiting > 0) {
            Line line = lines.values().stream()
                    .filter(any -> !any.questions.isEmpty())
                    .min(Comparator.comparingLong(any -> any.spentNanos))
                    .orElseThrow();
            Question next = line.questions.remove();
            waiting--;
            if (isAbandoned(next, clock.getAsLong()) || isTooLateToBegin(next, clock.getAsLong())) {
                next.caller.answer(Question.later(0));
            } else {
                run(line, next);
            }
        }
        if (running == null) {
            lines.clear();
        }
    }

    private void run(Line line, Question question) {
        leastSpentNanos = line.spentNanos;
        // Another that asks nothing now is remembered only while it is ahead.
        lines.values()
                .removeIf(any -> !any.equals(line) && any.questions.isEmpty() && any.spentNanos <= leastSpentNanos);
        running = question;
        isRunningRefused = false;
        startedNanos = clock.getAsLong();
        question.hasBegun = true;
        question.isTurnOver = false;
        question.isPageDue = isPageDue(question, startedNanos);
        worker = worker != null ? worker : workers.get();
        worker.submit(question::work, isReady -> endTurn(line, question, isReady));
    }

    private void endTurn(Line line, Question question, boolean isReady) {
        running = null;
        line.spentNanos += Math.max(1, clock.getAsLong() - startedNanos);
        if (!isRunningRefused && isReady) {
            question.writeAnswer(answer.clear());
            question.caller.answer(answer);
        } else if (!isRunningRefused) {
            line.questions.add(question);
            waiting++;
        }
        giveTurn();
    }

    private static boolean isPageDue(Question question, long nowNanos) {
        return nowNanos - question.askedNanos >= PAGE_NANOS;
    }

    /** In an overload, each line's first question would otherwise be one whose caller gives up before its answer comes. */
    private static boolean isTooLateToBegin(Question question, long nowNanos) {
        return !question.hasBegun && nowNanos - question.askedNanos >= question.patienceNanos() / 2;
    }

    private static boolean isAbandoned(Question question, long nowNanos) {
        return !question.caller.isWaiting() || nowNanos - question.askedNanos >= question.patienceNanos();
    }
}
