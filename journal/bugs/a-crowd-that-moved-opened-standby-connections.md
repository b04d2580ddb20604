# A crowd that had moved opened standby connections

**How it showed.** A trace of a gateway's kill had 9,000 dials for 5,000 clients.

**Cause.** How busy a client must be to keep a standby depends on its gateway's pace. A new connection had none until the first status, so for that moment ten frames a second were enough, and the verdict stood for ten seconds.

**Fix.** A new connection starts with the pace of the gateway that was lost, or with what the thread's other clients have heard.

**Test:** `CrowdTest.aMoveDoesNotMakeACrowdsMembersPassForBusyEnoughToNeedAStandby` has 1,870 connections for 1,000 clients without the fix.
