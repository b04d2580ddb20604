package kestrel.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a simulated run, drawn from its seed: growth, a drill, an archive on each host, and further
 * kinds of fault. They are drawn apart from the {@link Scenario}, so that adding one does not change what happens in
 * the seeds that tests name.
 *
 * @param ownArchives whether each host has an archive of its own
 * @param oneHost whether the processes believe that they share a host, which changes how they feed and watch each other
 */
record Plot(boolean grows, boolean ownArchives, @Nullable Drill drill, boolean oneHost, List<Fault> moreFaults) {
    static final Plot PLAIN = new Plot(false, false, null, false, List.of());
    static final Plot GROWTH = new Plot(true, false, null, false, List.of());

    private static final int ONE_IN = 4;
    private static final List<Drill> REPAIRS = Stream.of(Drill.values())
            .filter(drill -> drill != Drill.TIMERS && drill != Drill.REPLACED_MEMBER && drill != Drill.SAME_ADDRESS)
            .toList();

    /** Only a cluster whose size the seed picks grows or has a drill. */
    static Plot draw(long seed, int machines) {
        boolean grows = machines == 0 && Math.floorMod(seed, ONE_IN) == 0;
        boolean drills = machines == 0 && Math.floorMod(seed, ONE_IN) == 1;
        boolean guards = machines == 0 && Math.floorMod(seed, ONE_IN) == 2;
        RandomGenerator random = new SplittableRandom(seed ^ 0x9107).split();
        return new Plot(
                grows,
                drills && Math.floorMod(seed, 2 * ONE_IN) == 1,
                drills ? Dice.pick(new SplittableRandom(seed), REPAIRS) : guards ? Drill.TIMERS : null,
                machines == 0 && random.nextInt(ONE_IN) == 0,
                Fault.OF_PLOTS.stream().filter(_ -> random.nextInt(ONE_IN) == 0).toList());
    }

    Scenario applyTo(Scenario drawn) {
        Scenario scenario = drawn.withMore(moreFaults);
        return drill == Drill.FULL_BUDGET ? scenario.withSmallBudget() : scenario;
    }
}
