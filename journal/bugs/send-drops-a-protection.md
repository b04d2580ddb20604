# `send` dropped a protection, and let its quote stand

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A file had a `protect` of 5 by quantity, one by value, and a quote. All were refused while a shard restarted. `send` retried the last two and exited with 0, and a sweep then filled 15.

**Cause.** Both kinds of `protect` had one subject for each pair, so the later superseded the earlier. Two limits by value on different pairs of one quote asset did not supersede each other.
And each request was retried by its own clock, so a quote could land before its protect.

**Fix.** A protection's subject is its pair, and that of a limit by value is its quote asset. A quote is neither sent nor retried while such a protect is unaccepted.

**Test.** `InFlightTest.aProtectIsSupersededOnlyByOneOfItsKind`, and the two after it.

**Cost.** A quote that follows a change of its limit at once holds the file up for a round trip.

**Failed tries.** A model tester broke the first version twice. A reused entry kept its last refusal, so a quote shared one that its protect never had, and the next row overtook it.
And a file that repeated its protect before each quote fell from 2,000 rows a second to 1,300. Both have a test in `InFlightTest`.
