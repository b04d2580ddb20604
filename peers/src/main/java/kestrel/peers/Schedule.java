package kestrel.peers;

import java.util.concurrent.TimeUnit;
import kestrel.bench.load.Timetable;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.protocol.Request;

/** The requests of {@code kestrel bench}, each due at its time on the system's clock. One thread owns an instance. */
public final class Schedule {
    /** How long a system that has fallen behind is still sent its overdue requests. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Traffic traffic;
    private final Message message = new Message();
    private final Timetable timetable;
    private final long fromNanos;
    private final long endNanos;

    /** Starts now. */
    public Schedule(Trial trial) {
        Population population = trial.population();
        var plan = new TrafficPlan(trial.workload(), trial.rate(), trial.seed(), 0);
        traffic = new Traffic(population, population.accounts(), plan);
        long startNanos = System.nanoTime();
        fromNanos = startNanos + TimeUnit.SECONDS.toNanos(trial.warmUpSeconds());
        timetable = new Timetable(startNanos);
        timetable.rampUp(fromNanos - startNanos);
        endNanos = fromNanos + TimeUnit.SECONDS.toNanos(trial.seconds());
    }

    public Meter newMeter() {
        return new Meter(fromNanos, endNanos);
    }

    /** The middle of the measured time. */
    public long middleNanos() {
        return fromNanos + (endNanos - fromNanos) / 2;
    }

    public long dueNanos() {
        return timetable.nanosOf(traffic.dueNanos());
    }

    public boolean isDue(long nowNanos) {
        return dueNanos() <= nowNanos && !isExhausted();
    }

    /** The request is overwritten by the next call. */
    public Request take() {
        traffic.next(message);
        return message.request;
    }

    public boolean isExhausted() {
        return dueNanos() >= endNanos;
    }

    public boolean isOver(long nowNanos) {
        return isExhausted() || nowNanos >= endNanos + GRACE_NANOS;
    }
}
