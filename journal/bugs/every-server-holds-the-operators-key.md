# A real venue had an unlimited key for all accounts, and every server held the operator's

**Found** by a model tester, who read `init` and the manual of 0.5.0.

**How it showed.** `init` issued `trader`, with every account and no limits, whether or not the cluster was for tests. The manual then copied the whole folder to each
host. So whoever could read a gateway's disk, or a copy of it, could log on from anywhere and trade any account, or deposit.

**Cause.** One folder served a laptop's test and a venue alike.

**Fix.** Only a test cluster gets `trader`. Without it, `send` and `orders` use the operator's key. `pack` writes a host's folder from a list of what it needs, so a file that is
added later is left out until someone thinks about it. `restart` and `hand-over` used the key only to list themselves in `operations`, and now skip that where there is none.
A warning in the manual would have left the copying by hand, which is where the mistake is made.

**What stays.** Every server has the cluster's secret, and processes trust each other. Someone who holds it and can reach the internal ports is not stopped by keys.

**Test.** `ServerFolderTest` starts, restarts, audits and stops a cluster from a packed folder, and finds one key in the venue. 0.5.0 has two, and no `pack`.
