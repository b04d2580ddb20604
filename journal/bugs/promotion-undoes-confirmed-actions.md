# A forced promotion undid an operator's confirmed actions

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** `key cancel-orders` said `done` while the standby was cut off. After `promote --force` and `venue open`, the stolen key's order traded. A pair's halt was undone likewise.

**Cause.** An answer waited for the standby only if its action was on a list of three.

**Fix.** The cancel of a key's orders waits, and so does every action on keys, accounts, assets, pairs and trades. A switch over all kinds decides, so a new kind does not compile until it has its place.
The venue's halt does not wait, since a forced promotion halts it too. Nor does what tends the site's own processes.

**Test.** `AbsentStandbyTest`.

**Cost.** Those actions take a round trip between the sites longer. While an attached standby is away they take effect, but their commands time out.
