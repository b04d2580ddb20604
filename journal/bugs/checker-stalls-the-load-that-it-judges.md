# The checker stalled the load that it judged

**Found** by a model that ran `chaos settlement-lag` at full size beside other work (seed 755658166). It had been seen once before, and put down to the host.

**How it showed.** The run reported gaps of 8, 12, 93, 56 and 117 s, in which the cluster was idle. Two of the checker's account threads were busy, and the senders waited for them.

**Cause.** Each open read of an account was shown each of its effects in flight. A short pause left many of both on the busiest accounts. The checker then held up the senders,
which sent their backlog at once, and so made the next stall longer.

**Fix.** An account that has been asked about keeps running sums of its effects (`InFlightEffects`), and a read's bounds are the difference of two of them. A question sees single effects only while one could
still change its verdict. The bounds are the same as before, also where sums pass 63 bits.

**Tests.** `OverlappingReadsTest`. Its backlog takes under a second, and did not end in 240 s without the fix. Its two tests of the bounds pass with either code.
