# A twin that had lost two small files doubted its own history

**Found by** the simulator, in seeds 30783897680 and 30783897737 with `--fix`, with failed reads and with deleted files. It came from the fix for a twin's files from before a restore.

**How it showed.** A matching process stayed down for good, saying that its files were from before this release. They were not, and the venue had never been restored.

**Cause.** With `admitted` and `venue` missing or unreadable, every twin was put in doubt. One in doubt takes no other copy's snapshot, so if it needed one it never got out.

**Fix.** Twins are doubted only if some file lacks this history's tag.

**Cost.** None known.

**Test.** `ReplacementTest.oneThatHasLostTheFilesBesideItsLogDoesNotDoubtItsHistory`.
