# A connection's first message, if it was kept, could stop the leader

**Found by** a model tester, on real processes, before any release had it.

**How it showed.** While its key was held, a new connection sent over 2 KiB and then a timer's call. The leader stopped on a malformed message.

**Cause.** With [grants](../backlog-at-the-sender.md) a message may be kept in the gateway, and a connection's envelope was made only when one was sent. The news that its renewals lay unread then left with none.

**Fix.** Every message for funds starts in one place, which makes the envelope.

**Left.** A leader still trusts its gateways, and stops on a malformed message from one.

**Test.** `ForwarderTest`.
