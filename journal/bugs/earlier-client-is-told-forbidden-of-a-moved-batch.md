# The client of 0.4.0 was told `forbidden` of a batch that had moved money

**Found** by a model tester, and listed as a known issue of 0.5.0.

**How it showed.** That release's `deposit` sent 5,000 rows, of which the last lay outside its key. It reported `forbidden`, and the first chunk's accounts had been credited.

**Cause.** The old client sends a batch's chunks without saying what the later ones hold, so the venue cannot know. It spoke the same version of the protocol as the mended client, so the venue could not tell them apart.

**Fix.** The protocol is version 3. A gateway closes an earlier client's logon as `unsupported_version`, with "upgrade the client". What funds kept only for such clients has gone with it: the list of connections that had lost a session.

**Test.** `ApiTest.aClientOfAnEarlierReleaseIsToldToUpgrade`.
