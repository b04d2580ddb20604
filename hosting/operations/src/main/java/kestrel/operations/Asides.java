package kestrel.operations;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.CommandException;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.SetAside;

/**
 * The work of {@code shard set-aside} and of its undoing. A shard whose code fails on one batch is parked, so that
 * settlement and the other shards go on. It keeps its input, and matches all that once the bug is fixed.
 */
public final class Asides {
    private Asides() {}

    /** Returns once every twin is live again, keeping its input. */
    public static void setAside(Site site, String name) {
        ClusterSurvey survey = site.survey();
        Wiring wiring = survey.wiring();
        int shard = shardOf(wiring, name);
        for (ClusterSurvey.Copy copy : survey.copies(wiring.service(shard))) {
            if (!copy.status().deadEnd().isEmpty()) {
                throw new CommandException("setting it aside would not help: on " + copy.process() + ", "
                        + copy.status().deadEnd());
            }
        }
        Set<Long> stamps = new HashSet<>();
        for (String twin : wiring.twins(shard)) {
            long stamp = haltedAt(site, twin, shard)
                    .orElseThrow(() ->
                            new CommandException(twin + " does not answer, and may have got further; start it first"));
            if (stamp == 0) {
                throw new CommandException(wiring.service(shard) + " has not failed on " + twin
                        + "; to stop a working shard's trading, halt its pairs");
            }
            stamps.add(stamp);
        }
        if (stamps.size() > 1) {
            throw new CommandException("the twins fail on different batches; restart them, and try again");
        }
        site.operate(new SetAside(shard, stamps.iterator().next()));
        site.await(
                "the twins to pass the batch",
                () -> site.survey().copies(wiring.service(shard)).stream()
                        .filter(copy -> !copy.status().live())
                        .findFirst()
                        .map(copy -> copy.process() + " has not"));
    }

    /** Returns once the shard has matched all that it kept. Fails if it fails again. */
    public static void bringBack(Site site, String name) {
        Wiring wiring = site.survey().wiring();
        int shard = shardOf(wiring, name);
        site.operate(new BringBack(shard));
        long stamp = site.remote.currentSurvey().committedStamp();
        site.await("the shard to match what it kept", () -> {
            for (String twin : wiring.twins(shard)) {
                if (haltedAt(site, twin, shard).orElse(0L) != 0) {
                    throw new CommandException(wiring.service(shard) + " fails again on " + twin
                            + ", and holds up settlement; set it aside again");
                }
            }
            return Site.unless(
                    site.survey().copies(wiring.service(shard)).stream()
                            .anyMatch(copy -> copy.status().watermark() >= stamp),
                    "no twin has");
        });
    }

    private static Optional<Long> haltedAt(Site site, String twin, int shard) {
        return site.remote.call(twin, MessageType.ASK_HALT, new Encoder().varint(shard), Decoder::i64);
    }

    private static int shardOf(Wiring wiring, String name) {
        int shard = Growth.indexOf(wiring, name);
        if (shard >= wiring.shards()) {
            throw new CommandException("only a matching shard can be set aside");
        }
        return shard;
    }
}
