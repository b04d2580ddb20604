# A stolen secret could not be retired beside a standby

**Found by** reading the manual.

**How it showed.** `secret retire` refused, at either site.

**Cause.** A standby kept the secret with which it was made.

**Fix.** Its members also watch `credentials/followed-secret.toml`, a copy of the live site's file. `retire` goes on once each has proved the new secret on its link. The link does not carry the new one, since a thief of the old could pose as the standby.

**Test.** `StandbyUpkeepTest.theLiveSitesSecretIsRetiredOnceTheStandbyHasTheNewOne`.
