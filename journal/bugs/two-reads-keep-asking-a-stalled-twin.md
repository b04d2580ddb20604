# Two reads of fills kept asking a stalled twin

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With one settlement twin cut from all but the gateways, two `fills` at once were never answered. One alone was.

**Cause.** The gateway chose the twin by one count of all failures. Two failures brought it back to the same twin.

**Fix.** Each search asks the other twin before it fails. New ones begin with the twin that last answered, or with the other if one has timed out. Gaps, closed orders and `History` already count for each search.

**Cost.** None known.

**Tests.** `FillSearchesTest.oneStalledTwinFailsNone`, and the one after it.
