# Bugs found on separate machines

| Bug | Found by | Fix |
|---|---|---|
| Without a shared archive, a new settlement twin held the ledger only from its own start. Replacing both machines in turn lost the rest, silently. The simulator gives all processes one archive, so it could not see this. | Reading the trimming rules before destroying machines | Each twin checks its archive, and fills it from the other. A test replaces both in turn. |
| A replaced twin went to the least loaded process, even on its survivor's host. | The same | Distance from the survivor comes before load. |
| `init` dealt hosts in turn, so one `--host` could put two funds members together unnoticed. | Adding zones | Copies choose first, and `init` warns of what is left. |
| After the whole cluster lost power, trading stopped for 50 s. A member that was still replaying won each election and answered nobody. | Power loss under load; found on one host at the same time | Only a member that could serve stands. The gap is now 12 to 14 s, half of it replay. |
| The checker reported 893,605 gaps in the ledger that the audit did not see. On a used cluster, `bench` renumbered trades in the ledger reader's own record, from which the reader counts on. | The first fault run, which was the second run on its cluster | The number is put back after the checker has seen it. The checks themselves are unchanged. |
| Closing a TLS connection to a cut-off peer waited on a timer, and wrote Netty's warning among the notes. | A network cut | The farewell is sent if it can be, and the socket closes at once. |
| A new twin said that it could not archive the ledger, while its log was only being filled in. | Destroying a settlement machine | Archiving waits for a whole log. |
| Once funds had refused an order as `overloaded`, clients went on refusing for as long as the load lasted: 36 million in a minute. The client's brake allowed 2,048 unanswered requests, fewer than are on their way at 250,000 a second, and its own refusals kept it on. | Ten partitions at 3.3 million a second | The limit grows while answers take less than eight times the quickest seen. A unit test shows that; the next run refused nothing, so it may never have braked. |

## Open

- The loss of a follower or of a matching machine once cost 350 to 400 ms, where later runs gave 60 to 190. The generator still paused
  for its own collections in that run, so the cause is not known.
- A leader is sometimes replaced with no fault, during a large deposit or an audit.
- Six partitions at 2 million a second once refused 2.5 million requests, where five held that rate. It was not repeated
  after the brake's fix.
- Settlement was 95% busy at 3.3 million a second on the slower machines, and may have been falling behind.
