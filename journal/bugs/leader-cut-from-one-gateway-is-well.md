# A leader that was cut from one of two gateways was not sick

Found by a model tester that had not written the code.

**How it showed.** With two partitions whose leaders were each cut from another gateway, no gateway was ready, and nobody was sick.

**Cause.** A member's fitness took the lower median of its waits for the gateways, since one gateway's trouble is cured by moving its clients.
But a gateway needs every leader.

**Fix.** A lasting cut from any one gateway counts against a member beside one that has no such cut, as a cut from another partition's member did.
A gateway that is down, or only slow, counts against nobody.

**Test.** `DegradationTest.leadersThatAreCutCrosswiseFromTheGatewaysHandOver`.

**Cost.** One hand-over for a cut that used to move one gateway's clients.
