package kestrel.state;

import org.agrona.UnsafeApi;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** Two threads that index a loaded table enter a record each into one bucket. */
@JCStressTest
@Outcome(
        id = {"7, 9", "9, 7"},
        expect = Expect.ACCEPTABLE,
        desc = "Each has an entry of its own.")
@Outcome(expect = Expect.FORBIDDEN, desc = "A record is lost.")
@State
public class IndexRace {
    private final long bucket = UnsafeApi.allocateMemory(Buckets.BYTES);

    public IndexRace() {
        Buckets.clear(bucket);
    }

    @Actor
    public void first() {
        Buckets.fillClaimed(bucket, Buckets.claim(bucket, 1L << 60), 7);
    }

    @Actor
    public void second() {
        Buckets.fillClaimed(bucket, Buckets.claim(bucket, 1L << 61), 9);
    }

    @Arbiter
    public void entries(II_Result result) {
        result.r1 = Buckets.slot(bucket, 0);
        result.r2 = Buckets.slot(bucket, 1);
        UnsafeApi.freeMemory(bucket);
    }
}
