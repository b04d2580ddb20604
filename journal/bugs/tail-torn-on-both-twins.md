# A tail that was torn on both twins never came back

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Ten trades, a restart of each twin, a kill of everything, and 7 bytes cut from both logs. Settlement never became live, or `trades` listed 0 of 11.

**Cause.** A quiet twin's snapshots both lie past its tail, so no replay covers it, and the scrubber asked only the other twin.

**Fix.** `LogRepairer` has three more sources. `Regeneration` replays upstream on a second machine, from the newest snapshot before the damage or from nothing; the oldest snapshot
is kept until the log has been checked past the next. That is not enough for a quiet log, whose upstream is rightly trimmed, so `TailCopy` keeps its last 256 KiB a second time.
Settlement also reads its own archive. Damage that none of them mends is given up once no consumer needs it, so a quiet shard does not pin the funds log for ever.

**Not taken.** Keeping the fallback snapshot before the tail would pin upstream for ever. Starting the service again from an older snapshot takes it out of service, and
loses its later entries if upstream turns out to be trimmed.

**Cost.** One more file for each log, written with a snapshot only if the log has grown by under 256 KiB. A state takes twice its memory while it is replayed.

**Seen on the way.** A consumer counted a copy's acknowledgement of its cursor as service, so it noticed only by luck that the one copy left could not read there. It now waits for entries.

**Tests.** `StoreTest.aQuietTailThatIsTornOnBothTwinsIsRepairedFromItsCopy` and `aQuietLogGivesUpDamageThatNobodyCanRepairOnceNobodyNeedsIt`; the drills `TORN_TAILS` and `SAME_DAMAGE`.
`ReplacementTest` stages damage that only the absent twin can mend, and so now takes the new sources away too.
