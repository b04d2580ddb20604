# Two members were both told that they could stop

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Two hosts ran `ready-to-stop NAME && restart` at once. Both were told yes, and the venue was down for 11.6 s. Twins, gateways and relays had the same race.

**Cause.** The answer was a look at the cluster, and left no trace in it.

**Fix.** A yes comes with [a lease in the funds log](../rejoining.md#the-lease), which is refused while a process that would cover for this one holds one.

**Test.** `StopLeaseTest`, for members, twins and gateways.
