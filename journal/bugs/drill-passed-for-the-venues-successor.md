# A drill passed for the venue's successor

**Found by** a model tester, on real processes.

**How it showed.** A drill archived on the real venue's storage. `restore --from` that storage then refused, and said to name the drill's folder, which brought back its made-up deposit and not the real one.

**Cause.** Any later `history-N` counted as the venue that had taken over. Nothing marked a drill.

**Fix.** `restore --drill` marks the folder and its archive (`DrillMark`). The processes mark the archive again, since storage that is mounted later hides it.

**Not taken.** Asking whether the later history had posted its notice. A real venue that was opened with `--without-notice` has none either.

**Test.** `HistoryFoldersTest.aDrillIsNoSuccessorAndIsMeantOnlyOnStorageOfItsOwn`.
