package kestrel.peers.aeron;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.BufferClaim;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.bench.Summary;
import kestrel.peers.Jvm;
import kestrel.peers.Meter;
import kestrel.peers.Schedule;
import kestrel.peers.Trial;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.jspecify.annotations.Nullable;

/** Starts three members, and is their client: it sends a message whenever an order would be due, and times the echo. */
public final class EchoRun implements EgressListener {
    public static final List<String> JVM_OPTIONS = List.of("-Xms512m", "-Xmx512m");

    private static final int WINDOW = 1 << 22;
    /** The most messages sent between two looks at the echoes. */
    private static final int TURN = 256;

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Trial trial;
    private final Setup setup;
    private final List<Process> members = new ArrayList<>();
    private final EchoWindow window = new EchoWindow(WINDOW);
    private final BufferClaim claim = new BufferClaim();
    private @Nullable Meter meter;
    private long lastEchoNanos;
    private int leaderChanges;

    private EchoRun(Trial trial) {
        this.trial = trial;
        setup = new Setup(trial);
    }

    public static void main(String[] args) {
        Jvm.report(() -> new EchoRun(Trial.parse(args[0])).run());
    }

    private Summary run() throws IOException, InterruptedException {
        try {
            for (int id = 0; id < Setup.MEMBERS; id++) {
                members.add(new ProcessBuilder(Jvm.command(Member.class, JVM_OPTIONS, trial, Integer.toString(id)))
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.INHERIT)
                        .start());
            }
            try (MediaDriver driver = MediaDriver.launch(setup.driver(Setup.CLIENT));
                    AeronCluster cluster = AeronCluster.connect(new AeronCluster.Context()
                            .aeronDirectoryName(driver.aeronDirectoryName())
                            .ingressEndpoints(setup.ingressEndpoints())
                            .egressChannel(Setup.ANY_PORT)
                            .isIngressExclusive(true)
                            .egressListener(this))) {
                return send(cluster);
            }
        } finally {
            for (Process member : members) {
                member.destroyForcibly().waitFor();
            }
        }
    }

    private Summary send(AeronCluster cluster) {
        IdleStrategy idle = setup.onPath();
        Schedule schedule = new Schedule(trial);
        meter = schedule.newMeter();
        boolean killed = false;
        long nowNanos = System.nanoTime();
        lastEchoNanos = nowNanos;
        while (!schedule.isOver(nowNanos) || !window.isEmpty()) {
            if (trial.killLeader() && !killed && nowNanos >= schedule.middleNanos()) {
                members.get(cluster.leaderMemberId()).toHandle().destroyForcibly();
                killed = true;
            }
            idle.idle(offerDue(cluster, schedule, nowNanos) + pollEchoes(cluster));
            nowNanos = System.nanoTime();
            if (nowNanos - lastEchoNanos > PATIENCE_NANOS) {
                throw new IllegalStateException("the cluster stopped answering");
            }
        }
        if (members.stream().filter(Process::isAlive).count() != Setup.MEMBERS - (killed ? 1 : 0)) {
            throw new IllegalStateException("a member ended by itself");
        }
        Summary summary = meter.finish(schedule.isExhausted());
        summary.figure("leader_changes", leaderChanges);
        return summary;
    }

    private int offerDue(AeronCluster cluster, Schedule schedule, long nowNanos) {
        int sent = 0;
        for (; sent < TURN; sent++) {
            if (!window.hasUnsent()) {
                if (window.isFull() || !schedule.isDue(nowNanos) || schedule.isOver(nowNanos)) {
                    break;
                }
                window.add(schedule.dueNanos());
                schedule.take();
            }
            if (cluster.tryClaim(EchoWindow.MESSAGE_BYTES, claim) < 0) {
                break;
            }
            window.writeNext(claim.buffer(), claim.offset() + AeronCluster.SESSION_HEADER_LENGTH);
            claim.commit();
        }
        return sent;
    }

    private static int pollEchoes(AeronCluster cluster) {
        int work = 0;
        int polled;
        do {
            polled = cluster.pollEgress();
            work += polled;
        } while (polled > 0 && work < 2 * TURN);
        return work;
    }

    @Override
    public void onMessage(long session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        if (meter != null && window.accept(buffer, offset, length)) {
            lastEchoNanos = System.nanoTime();
            meter.answered(window.acceptedDueNanos(), lastEchoNanos);
        }
    }

    @Override
    public void onNewLeader(long session, long term, int leader, String ingressEndpoints) {
        leaderChanges++;
        window.resendAll();
    }
}
