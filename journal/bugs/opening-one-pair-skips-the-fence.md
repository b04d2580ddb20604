# Opening one pair of a restored venue left the old cluster alive

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** After `pair state X-Q open` on a restored venue, an account sold all its X. The old cluster came back and paid the same X out.

**Cause.** Only `venue open` posted [the notice](../fencing-an-old-history.md). But a pair can open during the halt, and the venue's key can withdraw.
The new test showed the opposite fault too: `venue open` with a trader's key was refused, and had ended the old cluster by then.

**Fix.** The first fix sent every command through one check, which left out the Java client, HTTP and commands in other folders. Now [funds itself](../fencing-an-old-history.md#who-posts-it)
ends the old cluster before it opens or pays. A backup also carries the list of old archives, since a venue that was restored twice without opening in between had forgotten the first.

**Test.** `OldClusterTest`, and `OperatorTest.aRestoredVenueNeitherOpensNorPaysUntilItsLogSaysThatTheOldClusterHasEnded`.
