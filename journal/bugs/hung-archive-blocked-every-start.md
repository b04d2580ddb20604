# While the archive's mount hung, no process could start

Found by a model tester that had not written the code.

**How it showed.** With calls on `archive/` blocking, as on a network file system whose server is away, a funds member and a matching process said nothing for 60 s, and started once it was back.

**Cause.** Before anything else, each start and `up` asked whether the archive's folder is in memory, on the main thread.

**Fix.** `VolatileStorage` asks on another thread, and goes on after 3 s. A file system in memory never takes that long. All else that touches the archive was on workers already.

**Test.** `VolatileStorageTest`.

**Cost.** Such a start takes 3 s longer, and `up` as much again.
