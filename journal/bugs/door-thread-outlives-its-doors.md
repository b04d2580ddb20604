# A door's thread outlived its doors

**Found** by a model tester that had not written the code, in a failed run of the full CI on a busy host.

**How it showed.** `ApiDrillTest.aGatewaysStandInServesEveryApiAndLeavesNoThreadBehind` now and then found `fix-0` alive after
the stand-in had closed its doors.

**Cause.** There were two. `LoopThread.close` waited for the loop's future, which the thread completes just before it ends. And `ApiServers.close`
went through a copy of its list of threads, while the acceptor could still start one for a late connection.

**Fix.** `LoopThread.close` joins the thread. `ApiServers.close` ends the acceptor first, and then whatever the list has by that time.

**Tests.** `EventLoopTest.closingABackgroundLoopWaitsForItsThread` and `ApiServersTest.closingEndsAThreadThatALateConnectionStarts`. The drill's test is unchanged.

**Cost.** Closing the doors waits for their threads.
