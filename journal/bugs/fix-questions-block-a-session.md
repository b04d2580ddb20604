# Status requests for a dead shard stopped a FIX session from being read

**Found** by a model tester that had not written the code.

**How it showed.** After 300 status requests for orders on a shard that was down, the session's orders and heartbeats were not read. It was logged out as silent, and its timers fired.

**Cause.** With 256 questions open the gateway stopped reading, however long they waited, and counted its own deafness as the client's silence.

**Fix.** It stops reading for half a second at most, which paces a burst, and then refuses further questions. The same holds for syncs. Bytes that arrive while no message can be taken show that the client is there. Once
so many wait that the socket is not read, it is not logged out, but neither are its timers renewed for ever, since it may be dead.

**Test.** `FixHindranceTest.questionsThatWaitForADeadShardDoNotKeepACancelFromBeingRead`.

**Cost.** Questions beyond 256 open ones are refused after half a second.
