# A mended file of the archived funds log could be replaced by a shorter one

Found by a model that read the code, and then staged in a test. It has not been seen on real processes.

**How it showed.** The header of the archive's last file was damaged. One member saw that and was paused, while another replaced the file and grew it. The first then put its shorter file in that one's place.
Had it died next, the archive would have had a gap that the other member took for stored.

**Cause.** Replacing a file is a look and then a rename.

**Fix.** In a folder the member writes over the damage in place, as the routine check does. All members write the same bytes, and no file gets shorter.

**Left.** The ledger's files are still replaced, but by a whole segment or a patch that covers one, and twins' segments end at the same places.
A bucket cannot write in place. `If-Match` would close its race, but the archive asks only `If-None-Match` of a server, and one that handled it badly could mend nothing. There the routine check and [`down`](down-misses-a-gap-between-checks.md) look for the gap.

**Test.** `ArchiveTailTest.aMemberThatIsPausedWhileItWritesOverADamagedStartKeepsAnothersLongerEnd`. Interleaving by seed did not reach it in 2,000 seeds, since one member must do all its work between two calls of the other.

**Cost.** None known.
