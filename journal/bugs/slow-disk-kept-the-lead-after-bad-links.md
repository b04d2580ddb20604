# A leader with a slow disk kept the lead after a spell of bad links

**Found by** `WrongElectionsTest`, seed 1.

**How it showed.** Links between the members broke many times a second for some seconds. Three seconds later the leader's disk became slow. It was found degraded, and still led 20 s later.

**Cause.** Several leaders in a row had been found degraded, which is taken for a load that follows the lead. So the next had to lead for 48 s, whatever its fault.

**Fix.** Members tell each other the kind of fault, and the first leader to show another kind may hand over at once. That allows one more hand-over for each kind, until five calm seconds have passed.

**Test.** `HandOverBackoffTest`, and that seed.
