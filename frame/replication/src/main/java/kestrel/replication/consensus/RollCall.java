package kestrel.replication.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import kestrel.pipeline.mesh.HighWater;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.RarePath;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * For one of two members that have lost their logs: asks every process for its {@link HighWater} marks. If the survivor's log
 * reaches them all, then whatever else the two may have committed has had no effect, and the group can go on from that log.
 */
final class RollCall {
    private static final long ASK_NANOS = 250_000_000;
    static final String REMEDY = ". Put their disks back, or see the runbooks for a forced recovery";

    final int survivor;
    private final long beganAt;
    private final Group group;
    private final Mesh mesh;
    private final List<String> members;
    private final Map<String, HighWater.Report> reports = new HashMap<>();
    private final Set<String> asked = new HashSet<>();
    private long askAt;
    private @Nullable Tail survivorsTail;
    private boolean shown;

    RollCall(Group group, int survivor, long nowNanos) {
        this.survivor = survivor;
        this.group = group;
        beganAt = nowNanos;
        askAt = nowNanos;
        mesh = group.host.mesh();
        members = mesh.spec().members(group.partition);
    }

    void onTail(int member, long askedAt, Tail tail) {
        if (member == survivor && askedAt > beganAt) {
            survivorsTail = tail;
        }
    }

    /** Why the survivor may lack something, and what to do. Null once it is shown to have everything. */
    @Nullable
    String doubt(long nowNanos) {
        if (nowNanos >= askAt) {
            askAt = nowNanos + ASK_NANOS;
            mesh.spec().processes().forEach(process -> ask(process.name()));
        }
        Tail held = survivorsTail;
        String doubt = held == null ? members.get(survivor) + " does not answer" + REMEDY : doubtOf(held);
        if (doubt == null && !shown) {
            shown = true;
            group.reached(RarePath.SURVIVOR_HAS_EVERYTHING);
            group.note("two logs are lost, but " + members.get(survivor) + " holds all that any process has heard of");
        }
        return doubt;
    }

    private @Nullable String doubtOf(Tail held) {
        String silent = null;
        for (ProcessSpec process : mesh.spec().processes()) {
            HighWater.Report report = reports.get(process.name());
            String objection = report == null ? null : objection(process.name(), report, held);
            if (objection != null) {
                return objection;
            }
            if (silent == null && (report == null || !isFinal(report))) {
                silent = process.name();
            }
        }
        return silent == null
                ? null
                : silent + " has not said what they had told it. If it is only cut off, mend that" + REMEDY;
    }

    private @Nullable String objection(String process, HighWater.Report report, Tail held) {
        if (report.marks().stream().anyMatch(mark -> mark.term() > held.term() || mark.position() > held.position())) {
            return process + " has heard of entries that " + members.get(survivor) + " lacks" + REMEDY;
        }
        // Whatever committed before it started is in one of any two logs.
        if (!members.contains(process)
                && report.marks().stream().filter(HighWater.Mark::vouched).count() < 2) {
            return process + " has started since, and cannot say what they had told it" + REMEDY;
        }
        return report.copied()
                ? "A standby site or a new partition may hold more than " + members.get(survivor)
                        + ". Promote the standby, if there is one" + REMEDY
                : null;
    }

    /** Whether that process can hear no more from the lost logs, and knows of no process that has not been asked. */
    private boolean isFinal(HighWater.Report report) {
        return report.knowsVenue()
                && report.enrolled().stream()
                        .allMatch(name -> mesh.spec().find(name).isPresent())
                && IntStream.range(0, members.size())
                        .allMatch(member ->
                                member == survivor || report.marks().get(member).lost());
    }

    private void ask(String process) {
        if (process.equals(mesh.self())) {
            reports.put(process, mesh.highWater().report(members));
        } else if (asked.add(process)) {
            Encoder question = new Encoder().list(members, (name, item) -> item.text(name));
            mesh.link(process).call(MessageType.ASK_HIGH_WATER, question, answer -> {
                asked.remove(process);
                if (answer != null) {
                    reports.put(process, HighWater.Report.read(answer));
                }
            });
        }
    }
}
