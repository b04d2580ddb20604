package kestrel.pipeline.health;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import kestrel.pipeline.Host;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.StopLease.Uptime;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process is degraded. It cannot tell by itself, since that takes a comparison with its peers. So it answers
 * the funds members' probes with what it measures, and keeps the verdicts that they bring.
 */
public final class Condition implements Agent {
    /** Long enough to outlast a change of leader. */
    private static final long VERDICT_NANOS = 2_000_000_000;

    private static final int LATENESS_TICKS = 4;
    /** With the usual margin, a process is starved once it waits for a core a quarter of the time. */
    private static final long STRETCH_NANOS = 60_000_000;

    /**
     * The answer to a probe.
     *
     * @param diskNanos how long a write now waits for the disk
     * @param coreNanos how long a typical stretch of work waits for a core that other programs have taken
     * @param lateNanos how long the process's own turns have lately kept a timer waiting
     */
    public record Signs(long diskNanos, long coreNanos, long lateNanos) {
        public static final Signs NONE = new Signs(0, 0, 0);

        public static Signs read(Decoder in) {
            return new Signs(in.varint(), in.varint(), in.varint());
        }
    }

    private record Verdict(Degradation degradation, long untilNanos) {}

    private final Mesh mesh;
    private final long startMicros;
    private final Map<String, Verdict> verdicts = new HashMap<>();
    private final long[] lateNanos = new long[LATENESS_TICKS];
    private @Nullable Worker writer;
    private boolean timingDisk;
    private long timedFrom;
    private long diskNanos;
    private long usualLateNanos;
    private boolean diskFull;
    private @Nullable Degradation degradation;
    private volatile Warming warming = Warming.NO;
    private long tickAt;
    private long ticks;

    public Condition(Mesh mesh, Leaders leaders) {
        this.mesh = mesh;
        startMicros = mesh.platform().wallMicros();
        mesh.onCall(MessageType.ASK_UPTIME, (_, answer) -> answer.accept(uptime().write(new Encoder())));
        mesh.onLinkChange(link -> {
            if (leaders.partitionOf(link) >= 0) {
                link.begin(MessageType.ASK_PROBES);
                link.send();
            }
        });
        mesh.onCall(MessageType.PROBE, (question, answer) -> {
            if (question.hasRemaining()) {
                onVerdict(question.text(), Degradation.read(question));
            }
            Signs signs = signs();
            answer.accept(new Encoder(32)
                    .varint(signs.diskNanos)
                    .varint(signs.coreNanos)
                    .varint(signs.lateNanos));
        });
    }

    public Uptime uptime() {
        return new Uptime(startMicros, mesh.platform().nanos());
    }

    /** Times the disk by how long a task waits behind the writes of the host's logs. */
    public void watchDisk(Host host) {
        writer = host.writeWorker;
    }

    /** Safe from any thread. */
    public void setWarming(Warming now) {
        warming = now;
    }

    public Warming warming() {
        return warming;
    }

    public void setDiskFull(boolean full) {
        diskFull = full;
        review();
    }

    public boolean isDiskFull() {
        return diskFull;
    }

    /** Replaces what this judge said before. */
    public void onVerdict(String judge, @Nullable Degradation found) {
        if (found == null) {
            verdicts.remove(judge);
        } else {
            verdicts.put(judge, new Verdict(found, mesh.platform().nanos() + VERDICT_NANOS));
        }
        review();
    }

    /** Null while it is well. */
    public @Nullable Degradation degradation() {
        return degradation;
    }

    public Signs signs() {
        return new Signs(
                Math.max(diskNanos, timingDisk ? mesh.platform().nanos() - timedFrom : 0),
                (long) (mesh.platform().starvedShare() * STRETCH_NANOS),
                usualLateNanos);
    }

    public void report(Vitals out) {
        for (Degradation cause : Degradation.values()) {
            out.add(Vital.SICK, Words.of(cause), cause == degradation);
        }
    }

    @Override
    public long step(long nowNanos) {
        if (nowNanos >= tickAt) {
            lateNanos[(int) (ticks++ % LATENESS_TICKS)] = nowNanos - tickAt;
            // One long turn is a hiccup, which the judge outwaits. Only those that keep coming excuse anything.
            usualLateNanos = Arrays.stream(lateNanos).sorted().toArray()[LATENESS_TICKS - 2];
            tickAt = MaintenanceSchedule.nextTick(nowNanos);
            timeDisk(nowNanos);
            if (verdicts.values().removeIf(verdict -> nowNanos >= verdict.untilNanos)) {
                review();
            }
        }
        return tickAt;
    }

    private void timeDisk(long nowNanos) {
        if (writer != null && !timingDisk) {
            timingDisk = true;
            timedFrom = nowNanos;
            writer.submit(() -> {}, () -> {
                timingDisk = false;
                diskNanos = mesh.platform().nanos() - timedFrom;
            });
        }
    }

    private void review() {
        Degradation found = diskFull ? Degradation.FULL_DISK : null;
        for (Verdict verdict : verdicts.values()) {
            found = Degradation.graver(found, verdict.degradation);
        }
        if (found == degradation) {
            return;
        }
        degradation = found;
        if (found == null) {
            mesh.platform().note("is well again");
        } else {
            mesh.platform().reached(RarePath.FOUND_DEGRADED);
            mesh.platform().note("is degraded, and is passed over while others can serve: " + found.describe());
        }
    }
}
