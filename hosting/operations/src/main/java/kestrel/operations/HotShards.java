package kestrel.operations;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import kestrel.cluster.CommandException;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.operate.SetIsolated;

/** Gives a busy pair's shard two processes of its own. The funds leader makes the moves, so they outlive the command. */
public final class HotShards {
    private HotShards() {}

    /**
     * Returns, once no other twin is left on them, a sentence about the shard's processes.
     *
     * @param name of a pair or a shard
     */
    public static String isolate(Site site, String name) {
        Wiring before = site.survey().wiring();
        int shard = shardOf(before, name);
        requireRoom(before, shard);
        long version = site.operate(new SetIsolated(shard, true)).version();
        site.await("other shards to move away", () -> {
            Wiring now = site.survey().wiring();
            return now.venue().version() < version ? Optional.of("funds has not announced it") : obstacle(now, shard);
        });
        return describe(site.survey().wiring(), shard);
    }

    /** No twin moves until a process is lost, or the operator evens them out. Returns the shard's name. */
    public static String release(Site site, String name) {
        Wiring wiring = site.survey().wiring();
        int shard = shardOf(wiring, name);
        site.operate(new SetIsolated(shard, false));
        return wiring.service(shard);
    }

    private static int shardOf(Wiring wiring, String name) {
        return wiring.venue().listing().pairs().stream()
                .filter(pair -> pair.name().equals(name))
                .mapToInt(Pair::shard)
                .findFirst()
                .orElseGet(() -> IntStream.range(0, wiring.shards())
                        .filter(shard -> wiring.service(shard).equals(name)
                                || String.valueOf(shard).equals(name))
                        .findFirst()
                        .orElseThrow(() -> new CommandException(
                                name + " is neither a listed pair nor a shard from 0 to " + (wiring.shards() - 1))));
    }

    private static void requireRoom(Wiring wiring, int shard) {
        List<Integer> isolated = wiring.venue().placement().isolated();
        int needed = Placement.TWINS * (isolated.size() + (isolated.contains(shard) ? 1 : 2));
        List<String> relays = Relays.of(wiring.spec());
        long present = wiring.spec().processes().stream()
                .filter(process -> process.role() == Role.MATCHING || process.role() == Role.SPARE)
                .filter(process -> !relays.contains(process.name()))
                .count();
        if (present < needed) {
            throw new CommandException("that takes " + needed + " matching or spare processes, and the cluster has "
                    + present + "; see kestrel process add");
        }
    }

    private static Optional<String> obstacle(Wiring wiring, int shard) {
        List<String> holders = wiring.twins(shard);
        if (holders.size() > Placement.TWINS) {
            return Optional.of("it is moving to " + holders.getLast());
        }
        long neighbours = IntStream.rangeClosed(0, wiring.venue().placement().settlementIndex())
                .filter(other -> other != shard && wiring.twins(other).stream().anyMatch(holders::contains))
                .count();
        return Site.unless(
                neighbours == 0,
                neighbours + " are left on " + String.join(" and ", holders)
                        + ", and each needs a live process with room, apart from its other twin");
    }

    private static String describe(Wiring wiring, int shard) {
        List<String> holders = wiring.twins(shard);
        List<String> sharedHosts = holders.stream()
                .map(holder -> wiring.spec().process(holder))
                .filter(holder ->
                        wiring.spec().sharesHost(holder, wiring.venue().placement()))
                .map(holder -> holder.address().host())
                .distinct()
                .toList();
        return wiring.service(shard) + " has " + String.join(" and ", holders) + " to itself"
                + (sharedHosts.isEmpty() || !wiring.spec().isSpread()
                        ? ""
                        : "; other processes share " + String.join(" and ", sharedHosts)
                                + ", and it moves when you add a process on an unused host");
    }
}
