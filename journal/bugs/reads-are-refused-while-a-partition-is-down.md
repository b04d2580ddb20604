# Reads were refused while another partition was down

**Found** by a model tester that had not written the code. It was the rest of [a larger bug](absent-partition-locks-out-the-others.md).

**How it showed.** With two members of one funds partition killed, the balances and orders of another partition's account were `results_pending` if it had an open order.

**Cause.** A read must have every fill that was told. Funds knew that only from a shard's watermark, which stands still while any partition is away.

**Fix.** A second proof, used only then. No process can work out results beyond what this partition's members have fed it, so those members know everyone who could have told a fill.
After the read has come, the leader has all three ask those processes how far their shards' logs have ever reached (`LaneReaders`, `ToldResults`). The read passes a shard once funds has applied that much.
A member asks on the very link that it fed, and notes its own watermark when such a link closes. A shard whose watermark is short of that stamp cannot be passed, since what was told may have died with its teller. The leader does the same for its members.
A read also includes the result of each acknowledged request, so `Unanswered` keeps whose requests each shard owes.

**Not taken.** Asking the two twins that the placement names. A restarted twin has less than it told, a retired one runs on, and the first partition can place one that this leader has not heard of.

A first version also counted an audit among those who were fed, so one that ended during the outage had reads refused. A tester found that.

**No safe answer** exists for an account whose accepted request waits to be matched, or when a twin that may have been ahead is gone: the absent partition alone knows what it had. After a second fault that the proof cannot see through, such as a change of this leader, the read is refused as before.

**Cost.** The leader stores eight bytes for each request on its way to a shard. During such an outage a read takes two more round trips, and a fate that cannot be had is refused after up to 250 ms, not at once. Links have one more call.

**Tests.** `AbsentPartitionTest`. `FixAbsentPartitionTest.aApisReadThatNeedsTheShardsIsRefusedAndOthersAreAnswered` required the refusal that was the bug, and now pauses the twins to get one.
