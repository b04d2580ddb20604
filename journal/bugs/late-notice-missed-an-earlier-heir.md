# A late notice missed an earlier heir

**Found by** a model tester, from reading, and staged in a unit test by a model.

**How it showed.** A venue opened with `--without-notice`, and signed the old archive. An earlier venue had signed there too, whose own archive was away just then. That one never got the notice, and both could pay.

**Cause.** The debt counted as paid once the old archive had the notice. An open venue looks only in its own.

**Fix.** `LeaderPlacement.postLate` uses the check of an ordinary opening: the debt stands until every earlier heir is known to watch an archive that has the notice. A later history's notice in such an heir's archive ends this venue too.

**What stays.** An earlier heir whose archive is a bucket, or never in this venue's reach, is not ended. An ordinary opening is declined for it, and `--without-notice` vouches that it is gone. Having every open venue watch its old archives for good was rejected: an opening posts there before it is declined, so each mistaken restore would end the live venue.

**Cost.** A member that cannot see all of an earlier heir's archives goes on looking at the old archive every 2 s, until its file in `credentials/predecessors/` is deleted.

**Test.** `PredecessorsTest.anOpenVenueGoesOnTryingAnEarlierHeirThatItsNoticeMissed` and `anOpenVenueIsEndedByALaterOneThatKnewOnlyAnEarlierHeirsArchive`.
