package kestrel.pipeline.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.pipeline.health.StageMarks;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/** All the streams that a process consumes. Most turns concern few of them, and step only those. */
public final class Upstreams implements Agent {
    private static final long SWEEP_NANOS = 10_000_000;

    public final StageMarks stageMarks;

    private final Mesh mesh;
    private final List<Upstream> streams = new ArrayList<>();
    private final List<@Nullable UpstreamReplica> slots = new ArrayList<>();
    private final ArrayDeque<Upstream> stirred = new ArrayDeque<>();
    /** In the order in which they were first used, so that a simulation repeats. */
    private final List<PeerProbe> peers = new ArrayList<>();

    private final Map<Link, PeerProbe> peersByLink = new HashMap<>();
    private long serial;
    private long watchNanos = IDLE;
    private long dueNanos = IDLE;
    private long sweepNanos;

    public Upstreams(Mesh mesh) {
        this.mesh = mesh;
        stageMarks = new StageMarks(mesh);
        mesh.onLinkChange(_ -> sweepNow());
        mesh.on(MessageType.STREAM_DATA, (_, message) -> {
            UpstreamReplica copy = addressee(message);
            if (copy != null) {
                copy.peer.onData(mesh.platform().nanos());
                copy.onData(message);
            }
        });
        mesh.on(MessageType.STREAM_END, (_, message) -> {
            UpstreamReplica copy = addressee(message);
            if (copy != null) {
                copy.onEnd(message.code(StreamEnd.values()), mesh.platform().nanos());
            }
        });
    }

    /**
     * Starts to follow a log.
     *
     * @param copies the processes that hold it, the preferred one first
     * @param from null to start wherever a shard's log or the ledger now ends
     */
    public Upstream open(StreamSpec spec, List<String> copies, @Nullable Cursor from) {
        return follow(new Upstream(this, spec, from, true), copies);
    }

    /**
     * As {@link #open}, from a cursor that came from outside the cluster. A replica proves it before it sends any entry, and
     * the stream {@link Upstream#isDiverged diverges} if it is false.
     */
    public Upstream openClaimed(StreamSpec spec, List<String> copies, Cursor from) {
        return follow(new Upstream(this, spec, from, false), copies);
    }

    private Upstream follow(Upstream stream, List<String> copies) {
        streams.add(stream);
        stream.useCopies(copies);
        stream.step(mesh.platform().nanos());
        return stream;
    }

    /** The same names starting at another, so that consumers can spread over the replicas. */
    public static List<String> preferring(List<String> copies, int index) {
        List<String> rotated = new ArrayList<>(copies);
        Collections.rotate(rotated, -index);
        return rotated;
    }

    /** Call it after the consumers' own steps, so that what they took is asked for again in the same turn. */
    @Override
    public long step(long nowNanos) {
        if (nowNanos >= watchNanos) {
            watchNanos = IDLE;
            for (int i = 0; i < peers.size(); i++) {
                watchBy(peers.get(i).watch(nowNanos));
            }
        }
        if (nowNanos >= Math.min(dueNanos, sweepNanos)) {
            dueNanos = IDLE;
            sweepNanos = nowNanos + SWEEP_NANOS;
            streams.forEach(Upstream::stir);
        }
        for (Upstream stream; (stream = stirred.poll()) != null; stream.stirred = false) {
            dueNanos = Math.min(dueNanos, stream.step(nowNanos));
        }
        return Math.min(dueNanos, watchNanos);
    }

    void watchBy(long nanos) {
        watchNanos = Math.min(watchNanos, nanos);
    }

    /** Has every stream stepped at the next chance. */
    void sweepNow() {
        sweepNanos = 0;
    }

    void stepSoon(Upstream stream) {
        stirred.add(stream);
    }

    Mesh mesh() {
        return mesh;
    }

    long nextSerial() {
        return ++serial;
    }

    UpstreamReplica newCopy(Upstream stream, String process) {
        int slot = slots.indexOf(null);
        if (slot < 0) {
            slot = slots.size();
            slots.add(null);
        }
        UpstreamReplica copy = new UpstreamReplica(stream, probeOf(process), slot);
        slots.set(slot, copy);
        return copy;
    }

    /** The process is dialled from now on. Streams avoid it while anyone's probe of it goes unanswered. */
    public PeerProbe probeOf(String process) {
        return peersByLink.computeIfAbsent(mesh.link(process), link -> {
            peers.add(new PeerProbe(this, link));
            return peers.getLast();
        });
    }

    void release(UpstreamReplica copy) {
        copy.unsubscribe();
        slots.set(copy.slot(), null);
    }

    void closed(Upstream stream) {
        streams.remove(stream);
        stirred.remove(stream);
        stream.stirred = true;
    }

    private @Nullable UpstreamReplica addressee(Decoder message) {
        UpstreamReplica copy = slots.get(message.count());
        return copy != null && copy.isCurrent(message.varint()) ? copy : null;
    }
}
