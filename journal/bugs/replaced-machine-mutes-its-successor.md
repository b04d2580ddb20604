# A replaced machine that returned once made a later failover hang

Found by a model tester that had not written the code.

**How it showed.** The old machine of a replaced funds member was started, and stopped by itself. When the leader was next killed, the successor won
each election and lost the lead again, with two of three members running.

**Cause.** A member that is asked for its standing drops appends from the asker's earlier links, which are of an earlier life. The old machine asked under the
same name, on a later link than its successor's. That link stayed open for good, so the successor's votes counted and its appends did not.

**Fix.** An append on such a link now ends the connection. An earlier life cannot dial again, and a living sender does.

**Test.** `RecoveryTest.aLeaderIsFollowedAlthoughTheMachineThatItReplacedHasAskedSince`.

**Cost.** After such a return, the successor's first term loses about 0.1 s to dialling.
