package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;

/** The process or processes that a chaos fault strikes, by role. For matching, that is the busiest pair's shard. */
enum Victim {
    FUNDS_LEADER,
    FUNDS_FOLLOWER,
    MATCHING,
    SETTLEMENT,
    GATEWAY,
    /** Both copies of the shard. */
    TWINS,
    SETTLEMENT_TWINS,
    /** The leader and a follower. */
    TWO_FUNDS,
    GATEWAYS,
    EVERYTHING;

    static final List<Victim> WITH_DISKS = List.of(FUNDS_LEADER, FUNDS_FOLLOWER, MATCHING, SETTLEMENT);

    /**
     * The processes that a victim stands for at one moment.
     *
     * @param service whose files a fault may damage; empty if it holds none
     */
    record Choice(List<String> processes, String service) {
        String first() {
            return processes.getFirst();
        }
    }

    /** Whether trading must go on while the victim is away. */
    boolean sparesTrading() {
        return compareTo(GATEWAY) <= 0 || this == SETTLEMENT_TWINS;
    }

    Choice choose(Stage stage) {
        return switch (this) {
            case FUNDS_LEADER -> funds(stage, 0, 1);
            case FUNDS_FOLLOWER -> funds(stage, 1, 2);
            case TWO_FUNDS -> funds(stage, 0, 2);
            case MATCHING -> oneOf(stage, TWINS.choose(stage));
            case SETTLEMENT -> oneOf(stage, SETTLEMENT_TWINS.choose(stage));
            case GATEWAY -> oneOf(stage, GATEWAYS.choose(stage));
            case TWINS -> new Choice(stage.holders(stage.busiestShard()), stage.busiestShard());
            case SETTLEMENT_TWINS -> new Choice(stage.holders(ServiceNames.SETTLEMENT), ServiceNames.SETTLEMENT);
            case GATEWAYS -> new Choice(stage.processes(Role.GATEWAY), "");
            case EVERYTHING -> new Choice(stage.processes(), "");
        };
    }

    private static Choice oneOf(Stage stage, Choice copies) {
        return new Choice(List.of(stage.pick(copies.processes)), copies.service);
    }

    /** A range of a partition's leader and one of its followers, in that order. */
    private static Choice funds(Stage stage, int from, int to) {
        int partition = stage.random.nextInt(stage.target.listing().partitions());
        List<String> members =
                stage.processes(member -> member.role() == Role.FUNDS && member.partition() == partition);
        List<String> leaders = new ArrayList<>();
        stage.expect("one leader among " + members, () -> {
            leaders.clear();
            stage.target.statuses(members).entrySet().stream()
                    .filter(entry -> entry.getValue().leader())
                    .map(Map.Entry::getKey)
                    .forEach(leaders::add);
            return leaders.size() == 1;
        });
        String follower = stage.pick(
                members.stream().filter(name -> !leaders.contains(name)).toList());
        return new Choice(
                Stream.of(leaders.getFirst(), follower).toList().subList(from, to), ServiceNames.funds(partition));
    }
}
