package kestrel.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes input through a machine in groups. While the machine uses one group, {@link SideTasks} finish the one before and fill those after. A
 * group belongs to its task from when that is added until the machine has waited for it, and otherwise to the machine. Until a spare thread
 * is awake the machine does everything itself, with one group, which then stays in its cache.
 */
public final class Stages<G> {
    /** One is in use, one is ready, and one is being filled. */
    private static final int GROUPS = 3;

    public interface Work<G> {
        /** For any thread. Returns whether more input follows this group. */
        boolean fill(G group);

        /** For the machine's thread. Unless the group {@code isStaged}, no {@link #finish} follows. */
        void use(G group, boolean isStaged);

        /** For any thread. It also comes to a group that has not been used. */
        default void finish(G group) {}
    }

    private final SideTasks tasks;
    private final List<G> groups;
    private final Work<G> work;
    private final Runnable[] refills = new Runnable[GROUPS];
    private final long[] tickets = new long[GROUPS];
    private final boolean[] isLast = new boolean[GROUPS];
    private boolean hasMore;

    public Stages(SideTasks tasks, Supplier<G> newGroup, Work<G> work) {
        this.tasks = tasks;
        this.work = work;
        groups = Stream.generate(newGroup).limit(GROUPS).toList();
        Arrays.setAll(refills, index -> () -> {
            work.finish(groups.get(index));
            fill(index);
        });
    }

    /** Returns once the last group has been used. Tasks may then still be finishing groups, but none fills any. */
    public void run() {
        tasks.finishAll();
        G first = groups.getFirst();
        for (hasMore = work.fill(first); !(hasMore && tasks.callForHelp()); hasMore = work.fill(first)) {
            work.use(first, false);
            if (!hasMore) {
                return;
            }
        }
        isLast[0] = false;
        for (int index = 1; index < GROUPS; index++) {
            tickets[index] = tasks.add(refills[index]);
        }
        boolean wasLast = false;
        for (int index = 0; !wasLast; index = (index + 1) % GROUPS) {
            tasks.finish(tickets[index]);
            wasLast = isLast[index];
            work.use(groups.get(index), true);
            tickets[index] = tasks.add(refills[index]);
        }
    }

    private void fill(int index) {
        if (hasMore) {
            hasMore = work.fill(groups.get(index));
            isLast[index] = !hasMore;
        }
    }
}
