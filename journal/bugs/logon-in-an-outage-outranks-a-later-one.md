# A WebSocket's logon in a partition's outage outranks a later one

**Found by** a model tester, on real processes with three partitions, while links were cut at random. It showed in 2 of 48 logons whose first frame was held back until a later logon was `ready`.

**How it showed.** The later connection was closed with `session_taken`, although the manual gives it the session.

**Cause,** read from the code, and then staged. A logon gets [a rank](abandoned-logon-takes-a-websockets-session.md) from each partition, but is answered without that of an absent partition which it does not need.
Until its first frame comes, it goes on asking (`Attachment.askForRank`). So it can get that partition's rank after a later logon has, and then displaces that one there.

**Effect.** Both connections are closed, since each loses in one partition, and the client must log on again. In the run, and in two stagings that tried for it, no order from the earlier connection took effect.
A venue of one partition cannot have it.

**Fix.** A logon takes no rank once its upgrade has been answered, also from a partition that is added later. There it uses its highest other rank, as it does if the partition stays away.
To stop asking would not have been enough, since a paused gateway may still hold the question.

**Test.** `AbandonedLogonTest.aLogonDoesNotOutrankALaterOneInAPartitionThatItDidWithout`, with the planted bug `late-rank-outranks-a-later-logon`.
