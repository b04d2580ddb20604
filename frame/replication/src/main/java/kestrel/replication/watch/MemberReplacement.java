package kestrel.replication.watch;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MemberAddresses.Tenure;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Has a spare's machine take the place of a funds member that stays out and silent. The leader moves the member there as an operator
 * would, and the spare starts it once both other members know the new address. Each look decides afresh, so any leader can go on.
 * With no leader, either survivor finishes a move, since there may be none until the successor runs.
 */
public final class MemberReplacement {
    private static final long LOOK_NANOS = 1_000_000_000;
    private static final long NEVER = Long.MAX_VALUE;
    /** Funds admits only what its smallest member could hold, so a small spare would have orders refused. */
    private static final int ROOM_PER_STATE_BYTE = 4;

    /** A spare's way to run another process on its machine. Both calls block. */
    public interface Starter {
        /** Why it could not run there, or an empty text. */
        String obstacle(Enrolment member, Placement logged);

        /** Returns why it has not started, or an empty text. */
        String start(Enrolment member, Placement logged, Tenure tenure);
    }

    private final Group group;
    private final Mesh mesh;
    private final Leaders leaders;
    private final ClusterHealth health;
    private long lostAt = NEVER;
    private @Nullable Tenure awaited;
    private long awaitedSince;
    private long lookAt;
    private int looks;
    private final Set<String> noted = new HashSet<>();

    public MemberReplacement(Group group, Leaders leaders, ClusterHealth health) {
        this.group = group;
        this.leaders = leaders;
        this.health = health;
        mesh = group.host.mesh();
        mesh.onCall(
                MessageType.ASK_ADDRESS,
                (question, answer) -> answer.accept(new Encoder().text(addressOf(question.text()))));
    }

    /** For a spare. */
    public static void serve(Mesh mesh, Leaders leaders, Starter starter) {
        Worker worker = mesh.platform().newWorker("starter");
        mesh.onCall(MessageType.HOST_MEMBER, (question, answer) -> {
            boolean starts = question.flag();
            Enrolment member = Enrolment.read(question);
            Venue venue = leaders.venue();
            if (venue == null) {
                answer.accept(new Encoder().text("it has yet to hear from funds"));
                return;
            }
            Tenure tenure = mesh.memberAddresses().tenure(member.name());
            worker.submit(
                    () -> starts
                            ? starter.start(member, venue.placement(), tenure)
                            : starter.obstacle(member, venue.placement()),
                    why -> answer.accept(new Encoder().text(why)));
        });
    }

    /** {@code membership} is {@link Membership#ALL} while this member follows a leader, or takes no part. */
    public void step(Membership membership, boolean leads, long stateBytes, long nowNanos) {
        String name = group.name(membership.member());
        if (membership.phase() != Membership.Phase.OUT || mesh.link(name).isOpen()) {
            lostAt = NEVER;
            noted.clear();
            return;
        }
        lostAt = Math.min(lostAt, nowNanos);
        Tenure tenure = mesh.memberAddresses().tenure(name);
        awaitedSince = tenure.equals(awaited) ? awaitedSince : nowNanos;
        awaited = tenure;
        long patience = group.host.tuning().nanos(Setting.REPLACE_MEMBER_MS);
        boolean isBeingMoved = leaders.relocations().stream()
                .anyMatch(move -> move.successor().name().equals(name));
        if (nowNanos - lostAt < patience || nowNanos < lookAt || (leads ? isBeingMoved : tenure.number() == 0)) {
            return;
        }
        lookAt = nowNanos + LOOK_NANOS;
        ProcessSpec lost = mesh.spec().process(name);
        List<ProcessSpec> spares = sparesFor(lost, stateBytes);
        Optional<ProcessSpec> beside = spares.stream()
                .filter(spare -> spare.address().host().equals(lost.address().host()))
                .findFirst();
        if (beside.isPresent()) {
            startOnceKnown(lost, beside.get());
        }
        if (beside.isPresent() || !leads) {
            return;
        }
        if (nowNanos - awaitedSince < patience) {
            note(name + " has a new address, and has yet to start there");
        } else if (spares.isEmpty()) {
            note("no spare can take the place of " + name
                    + ": one must be as far from the other members as it was, and have room");
        } else {
            move(lost, spares.get(looks++ % spares.size()));
        }
    }

    /** Two members on one machine, or in one zone, could commit what a single loss then takes. */
    private List<ProcessSpec> sparesFor(ProcessSpec lost, long stateBytes) {
        ClusterSpec spec = mesh.spec();
        List<ProcessSpec> survivors = List.of(
                spec.process(mesh.self()), spec.process(otherSurvivor(lost).peer()));
        long leastHeap = Math.min(
                ROOM_PER_STATE_BYTE * stateBytes, MemoryUse.heapBytes(mesh.platform(), spec.tuning()) / 10 * 9);
        return spec.processes().stream()
                .filter(spare -> spare.role() == Role.SPARE
                        && health.isPresent(spare.name())
                        && !health.isDiskFull(spare.name()))
                .filter(spare -> survivors.stream().allMatch(other -> other.closeness(spare) <= other.closeness(lost)))
                .filter(spare -> spare.address().host().equals(lost.address().host())
                        || health.clusterMemory().heapOf(spare.name()) >= leastHeap)
                .toList();
    }

    private void move(ProcessSpec lost, ProcessSpec spare) {
        Enrolment successor = lost.movedTo(
                        new Address(spare.address().host(), lost.address().port()), spare.zone())
                .enrolment();
        long since = lostAt;
        ask(spare, false, successor, () -> {
            Venue venue = leaders.venue();
            if (venue != null && lostAt == since && lost.equals(mesh.spec().process(lost.name()))) {
                group.note(lost.name() + " has stayed away, so it moves to the machine of " + spare.name());
                leaders.relocate(Relocation.of(successor, mesh.platform().wallMicros() / 1000, venue));
            }
        });
    }

    /** Otherwise one survivor could make a majority with the old machine, and the other with the new. */
    private void startOnceKnown(ProcessSpec member, ProcessSpec spare) {
        otherSurvivor(member).call(MessageType.ASK_ADDRESS, new Encoder().text(member.name()), reply -> {
            if (reply != null && reply.text().equals(member.address().toString())) {
                ask(spare, true, member.enrolment(), () -> note(spare.name() + " starts " + member.name()));
            }
        });
    }

    private void ask(ProcessSpec spare, boolean starts, Enrolment member, Runnable ifDone) {
        Encoder question = new Encoder().flag(starts);
        member.write(question);
        mesh.link(spare.name()).call(MessageType.HOST_MEMBER, question, reply -> {
            String why = reply == null ? null : reply.text();
            if ("".equals(why)) {
                ifDone.run();
            } else if (why != null) {
                note(spare.name() + " does not start " + member.name() + ": " + why);
            }
        });
    }

    private Link otherSurvivor(ProcessSpec lost) {
        return group.peers.stream()
                .map(Group.Peer::link)
                .filter(link -> !link.peer().equals(lost.name()))
                .findFirst()
                .orElseThrow();
    }

    private String addressOf(String process) {
        return mesh.spec()
                .find(process)
                .map(found -> found.address().toString())
                .orElse("");
    }

    private void note(String message) {
        if (noted.add(message)) {
            group.note(message);
        }
    }
}
