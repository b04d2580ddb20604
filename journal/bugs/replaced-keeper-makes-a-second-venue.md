# A replaced keeper led beside its successor

Found by a model tester that had not written the code, with real network cuts.

**How it showed.** A member's keeper was cut off during its maintenance, and replaced as the runbook said. The member later restarted and reached only the old keeper.
Two leaders confirmed and paid, and 42 of 43 confirmed deposits were lost, with no bad disk.

**Cause.** Five things, of which each of three stories needed some:

1. A vote skipped the comparison of logs if the candidate's own log called it the voter's keeper.
2. A follower whose commit was beyond the leader's log reported that position as synced, and the leader committed on it.
3. A starting member knew of no logged replacement until it had replayed.
4. A member dropped a relocation from its disk on hearing that it was logged, though its own log lacked that.
5. One word was enough for a recovery, if its log said *maintenance* or *out*.

**Fix.** The keeper is gone: a member in maintenance counts like any other, and is only marked out later. No rule could keep it, since a member with an image from its maintenance
and the old keeper cannot tell their state from a first return. A follower stops if a leader lacks its commits, and no position beyond the leader's log counts. The rest is in
[replaced machines](../replaced-machines.md).

**Tests.** `ReplacedMachineTest`, `RelocationTest`, and in `RecoveryTest`, `anOlderLogGetsNoVoteWhateverItsPhase` and `aLeaderThatLacksACommitIsProofOfLoss`.

**Cost.** Availability, in three cases that now wait for the absent member or for `process replace`: the third member is lost while one is stopped for maintenance; the third restarts meanwhile;
a member loses its disk while another is out. In return, a member that has been told yes counts until it stops, and again as soon as it has recovered.
