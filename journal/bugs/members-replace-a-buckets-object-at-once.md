# Members that replaced a bucket's object at once could leave the shorter

**Found by** a model that read the code, and then staged in a test. It has not been seen on real processes.

**How it showed.** The first entry of the funds log's last object was damaged. One member saw that and was paused, while another replaced the object with a longer one. The first then put its own in
that one's place. Had it died next, the other would have trimmed its log by entries that the bucket no longer had.

**Cause.** Replacing is a look and then an upload, and each member wrote as far as its own log went.

**Fix.** A replacement ends where the damaged object did, so all members write the same bytes. The rest goes into a new object, which `If-None-Match` guards. A member whose log is shorter leaves it to the others.
`If-Match` would have asked more of the server.

**Test.** `ArchiveTailTest.membersThatReplaceADamagedObjectAtOnceLeaveNoGapInWhatEitherHasStored`.

**Cost.** A last object that garbage has made longer than the log is mended only once the log has grown past it, or its segment is sealed.
