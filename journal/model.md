# Checking replication, the log and the decoders

## Making the model small enough

The additions to Raft matter only with delayed messages, restarts and bad disks together, and message queues would make
that too large to search. So the model has none: it keeps what each leader has ever sent, and lets any of it arrive at any
time. A log is a byte with one bit for each entry, which makes prefixes and comparisons single operations.

| Wrong guess | What happened |
|---|---|
| Bounding restarts makes the search smaller | The counters multiply the states. Four restarts and three bad disks took 4.7 million; no bound at all takes 1.4 million |
| One size can cover everything | Two terms with unbounded restarts did not finish in 100 s, nor did two restarts with a whole membership cycle in 70 s. Several sizes each stress one thing |
| The commit rules can be inlined in every step | The C compiler took over 20 s for each size. As one shared step it takes about 5 s |
| A follower may commit anything that its leader once synced | That gave a false counterexample, in which the entry came by a pull. The code commits only what an append on the leader's connection has carried or named |

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| A leader syncs an entry, sends it, and loses its disk. It recovers from the two others, who lack the entry. The delayed append then arrives, and the follower commits it, though it is the only holder. The next leader overwrites it | Reading the code, then the model (`KEEP_OLD_CONNECTIONS`) | A member ignores appends on connections accepted before the one on which it was asked for its standing. Fencing by term would not do, as the follower may never have seen that term |
| A follower reports a sync and loses its disk. It hears from the other follower, which then syncs the entry, so the leader commits without its own sync, and restarts without the entry. The member hears from it, and recovers without the commit, which now has one copy | Reading the code, then the model (`KEEP_OLD_ANSWERS`) | Recovery drops its answers and asks again whenever a link to a member opens. Making every commit wait for the leader's sync would also close it, but puts a slow leader's disk in every acknowledgement |
| A log is cut exactly at a segment's start while earlier entries are unwritten. The entries after the cut went into the previous file and were reported durable; a restart found the cut ones instead | `LogPowerLossTest`, on its first run | A write ends at the next segment's start |
| An uncommitted entry with one copy was damaged on disk under a running member. The other two restarted, and waited for ever to pull it | Simulator seed 500027, while checking the fixes above | That member stops, and its next start cuts the log |
| A follower that caught up from another leader while it fetched a snapshot still deleted its log | Reading the code | It gives up the fetch. No test reaches this |
| Deleting a service just as its snapshot fetch ended stopped the process | Reading the code | A missing file fails the fetch. No test reaches this |
| Funds and a shard read different slices from a batch whose lanes are out of order | Fuzzing | Such a batch is malformed |
| A snapshot page of no array threw the wrong exception, so there was no fallback | Fuzzing | It is malformed |
| A block could start at a negative position | Fuzzing | It is malformed |

The last three need a true checksum over wrong contents, so only a faulty writer could cause them.

## Known gaps

- Repair takes only entries that the other member knows to be committed, and recovery pulls from the end of what it knows to be
  committed. If the best log is damaged just between two members' known commits while both others recover, they may wait
  until that member is restarted. This comes from reading the code; no run has shown it.
