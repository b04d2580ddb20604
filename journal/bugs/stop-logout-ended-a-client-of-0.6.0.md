# A stopping gateway's Logout ended a FIX client that was written for 0.6.0

**Found** before the release, by rolling a venue forward under 0.6.0's own `bench`.

**How it showed.** The client gave up at the first gateway that was stopped, on a Logout whose text was `not_ready`.

**Cause.** A gateway now drains, and says so with that Logout. One of 0.6.0 only closed the connection. That release's manual lists each Logout that an open session can get, and has `not_ready` only as a refused Logon.

**Fix.** Until the upgrade is finalized, a gateway drains as before and then closes the connection with no Logout. So nothing that a client sees changes while the venue can still go back.

**What is left.** After that the Logout is sent, and the changelog says so. Stock engines connect again after any Logout. The `bench` of 0.6.0 does not.

**Not taken.** A text that the old client knows, such as `timed_out`, which would be false.

**Tests.** `FixDrainTest` runs under both rulebooks. On real processes, 0.6.0's `bench --door fix` went forward and back with 15 reconnections and no violation.
