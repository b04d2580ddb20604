# Proving a rolling upgrade

**Problem.** No release after 0.6.0 exists, so nothing showed that the [active version](active-version.md) lets one be rolled out, taken back and finalized.

## A made-up release

`verify/next-release` patches a copy of the checkout, as the planted bugs do, and is checked with them. Funds marks every third order with a new field, and each shard adds the marks up in a new table.
The field is funds' decision and not a client's, so that clients of the old release exercise it: it is in both logs and in their reports. If it were written early, an old twin would stop.

## On real processes

| Option | |
|---|---|
| Run the scenario in the new release | Its tools can talk to everyone. But the folder would not be the old release's, and no old client would be tested |
| Run it in the old, and call the new one's commands | Chosen. It is what operators and firms do. After the finalization the ledger comes from the new `trades`, as CSV |

`restart` also starts a process that has crashed, which would hide a crash. So the scenario counts each process's starts.
At 2,000 a second on a crowded host, the first run had no refusal and a longest gap of 122 ms.
One run at 300,000 a second, on a machine that lost much of its processor time, went forward and back with no refusal and a longest gap of 149 ms. It then failed, since a restarted process found its [port in use](bugs/restart-found-its-port-taken.md). With a wait for ports, the next run [passed whole](figures-0.6.0.md#upgrades-and-larger-failures).
The cause is not known. The port may have been among that machine's outgoing ones, or have been picked for a follower's warm-up while its process was down.

With a standby, each site is once a release ahead of the other. The first run with kills failed only as it cleaned up, since the scenario had kept an old tool open at the standby. The second, at 2,000 a second on a host at five times its cores,
had no refusal and no violation, and a longest gap of 272 ms, which includes the kills.

## In the simulator

| Option | |
|---|---|
| Make the latest rulebook a setting of each node | Cheap, but both "releases" would be one code, so a change that forgot its gate would pass |
| Load the previous release's jars in a class loader | Chosen. The two share only `kestrel.platform`. The simulator sees a node through `Program`, and `Crossing` copies records by name |

So a release may add to `kestrel.platform` and `Program`, but what it removes there breaks this test.

## What it found

- Any edit of the cluster file by the new release, such as `process add`, wrote the new version, and so barred the way back. Found by reading, after the scenario's own clean-up met that version. An edit now keeps it.
- The operator's folder, where no process need run, was never raised. `upgrade finalize` now does that.
- A wrong guess: that an old process always hears of the finalization from a peer. In 3 of the first 24 seeds it met a newer snapshot first. It stops there too.

## A zone at once

`restart` takes a host's processes of one zone together, and the leases keep apart those that cover for each other, also across hosts. Each goes as soon as it has its lease:
two commands that each waited for a whole set would hold each other up. A cluster on one host still goes one by one, since starting JVMs would take the cores of their covers.
A relay and a matching process now exclude each other, since the relay may carry the links of the other twin. That is reasoned, and was not seen to happen. A fleet of 1,000 was not timed.
