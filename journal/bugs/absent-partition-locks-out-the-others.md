# One absent funds partition locked out the others' accounts

**Found** by a model tester that had not written the code, by killing two members of one partition.

**How it showed.** FIX Logons and named WebSocket sessions got no answer, although their accounts were in a partition that was well. An open FIX session was dropped if it had a timer to start in the absent one.

**Cause.** A client that takes a session over was ready only once it had the session in every partition, since an earlier connection could otherwise still act.

**Fix.** That now holds for each partition by itself. Until the client has the session in one, it refuses requests for it and holds its calls back, so a copy's fate is read only once no earlier connection can change it. A late attach never raises its epoch,
and counts only once the other partitions have confirmed the session. A named WebSocket still waits for the partitions of the accounts that it follows, so its `ready` means what it did for them.

A FIX session whose tape lies in the absent partition has no safe answer: its sequence numbers and what it has been sent are known nowhere else. Its Logon is refused with the reason, and another `SenderCompID` can cancel its orders.
Sessions are [now stored with their accounts](fix-session-was-stored-apart-from-its-accounts.md).

A read of an account with an open order ended as 504 after 10 s. The doors now refuse it as `results_pending` once funds has waited its 2 s. Most such reads are [now answered](reads-are-refused-while-a-partition-is-down.md).

**Tests.** `FixAbsentPartitionTest`, `AbsentPartitionTest`.

**Cost.** While a partition is away, a session's requests for it are refused, and its calls for it wait.
