package kestrel.cli.read;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;

/**
 * Prints a listing of all accounts partition by partition, the reachable ones first, so that a funds partition that is
 * down holds back only its own rows.
 */
final class AllPartitions {
    private AllPartitions() {}

    /** {@code list} prints the rows of the partitions that it is given. {@code flush} runs before it waits for one. */
    static void print(BlockingClient client, Runnable flush, Consumer<IntPredicate> list) {
        int partitions = client.markets().listing().partitions();
        List<Integer> absent = partitions == 1 ? List.of() : client.absentPartitions();
        list.accept(partition -> !absent.contains(partition));
        if (absent.isEmpty()) {
            return;
        }
        flush.run();
        Progress.say("waiting for the accounts of funds partition "
                + absent.stream().map(String::valueOf).collect(Collectors.joining(" and "))
                + "; all others are listed. --account N waits only for that account's partition");
        list.accept(absent::contains);
        if (client.markets().listing().partitions() != partitions) {
            throw new CommandException("a funds partition was added during the listing; list again");
        }
    }
}
