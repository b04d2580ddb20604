# Incarnations

Recovery assumed that a member's earlier run was over. With [two machines at one address](bugs/new-machine-at-the-same-address.md) it is not, and any two majorities no longer share a machine.
The rules are in [the manual](../docs/replication.md#one-machine-at-a-time-has-a-members-name).

## The argument

A second machine is safe if it is no more than a restart with a bad disk. That holds if both other members stop hearing the first before the second counts.

| The second machine recovers on | Why the first cannot count |
|---|---|
| Both answers | Each synced the new incarnation before it answered |
| The leader's word that it is out | It is marked in only by an entry that the third member syncs, and that member is told first on the same link |
| Its partner's word, while the third is out | The first machine can do nothing without that partner, who also tells the third before marking it in |

A follower commits without being told, so ignoring the first machine's acknowledgements is not enough. It hears that it is displaced before any later entry, since a link keeps order.

## Options

| Option | Outcome |
|---|---|
| Tell incarnations once on each link, and after each change | Chosen. No byte is added to an append, a vote or an acknowledgement. A start costs each peer one synced write of `term`, or two if the disk was old or empty |
| A field in every vote and acknowledgement | An append ends with its entries, so 0.6.0 could not skip a new field. It would not tell the third member either |
| A field in the handshake | It cannot change on an open link, and the handshake's version must stay for a rolling upgrade |
| A random id on each disk | A clone has the same |
| A number alone | Two clones take the same one. The random part puts them in an order on which all agree |
| Wait for `upgrade finalize` | Not needed: the message goes only to a peer whose handshake says that it reads it, and 0.6.0 ignores the end of `term` |
| A displaced machine stops for good | It cannot tell another machine from its own disk having gone back, and its rival may be the one that is lost |
| A displaced machine always recovers at once | With a reused host name both can dial out, and would displace each other for ever. So it waits to be dialled |
| Treat a machine with an unknown disk as a successor, which waits 33 s and needs both others | It would close the case of a member out, a second machine and a bad disk at once, but not for a clone. A member that lost its disk beside one that is gone for good would then need a forced recovery |
| A standby's member always waits for both others | It would close the case of a clone there. But a plain restart beside a member that is down would then stop transfers at the live site |

## On real processes

| Case | Result |
|---|---|
| A cut-off member's address goes to a new machine, and the cut moves: with an empty disk, with a clone, and with the two running in turn | The old machine's side confirmed nothing, and no deposit was lost |
| The same for a member of the order log | The old machine's side elected no leader |
| A host name goes to a clone, while the old machine reaches everyone | The peers' cached address led back to the old machine, which took its name back once and kept it. None of 70 orders was refused |
| From 0.6.0 and back, a member at a time, then forward and finalized | All 8 deposits in between were kept |

## What went wrong on the way

- We thought that the case of a member out, a second machine and a bad disk ended with the 30 s of the lease. The model showed that it lasts until the member that is out has heard of the second machine (`ONLY_RECORD_LOST`).
- The model's first version let every machine restart and hear answers at will, and did not finish in 150 s with two recoveries. Restarts are now a switch, and acknowledgements are followed only where the membership changes.
- The drill found that a leader probed each name only on the last link that had asked. When that was the old machine's and it died, the new machine's partition seemed to have no leader for good. It now falls back on a link that is still open.
- The drill first cloned a data disk without its host's archive. That member rightly took the empty archive for storage that was not mounted, and never became whole.
