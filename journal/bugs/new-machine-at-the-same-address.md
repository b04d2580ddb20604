# A new machine at a member's address did not displace the old one

Found by a model tester that had not written the code.

**How it showed.** A member's machine was cut off and ran on. A new one took its address with `pack` and `up`, as the runbook allows. The cut then moved, so that each of the two had another member beside it. Both sides confirmed deposits and paid out the same balance. No disk was bad.

**Cause.** A member was known by its name and address. Recovery fenced only the asker's earlier connections, and the old machine could open new ones.

**Fix.** [Incarnations](../incarnations.md).

**Tests.** `SameAddressTest`, `StandbyAtOneAddressTest`, the simulator's `SameAddressDrill` with the planted bug `member-known-by-its-address`, and `incarnation.pml`, whose switch `KNOWN_BY_NAME` is the old behaviour.
