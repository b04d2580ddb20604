# An older copy in the mount point passed for storage that had replaced a lost one

Found by a model tester that had not written the code, in the fix for [storage that came and went](storage-came-and-went-unseen.md).

**How it showed.** An old copy of the archive lay beneath the mount. The storage was lost and replaced, and the marks were deleted. At a later start without the mount, funds archived into the old copy, and a restore lacked a paid withdrawal.

**Cause.** The count of visits began again from one, so the old copy had the higher.

**Fix.** A visit raises the count at least to the time of the process's start, in microseconds. It does not help if the clock is then behind the old copy's last use.

**Test.** `ArchivingTest.anOlderCopyDoesNotPassForStorageThatHasReplacedALostOne`.

**Cost.** None known.
