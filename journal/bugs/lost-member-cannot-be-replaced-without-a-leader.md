# A lost funds machine could not be replaced once the other two had restarted

Found by a model tester that had not written the code.

**How it showed.** A site lost power, and one funds machine did not return. The other two rightly waited for it, and `process replace` failed, since it needed a leader.

**Cause.** Only the log could give a member a new address.

**Fix.** With no leader, `process replace` gives a `Relocation` to both survivors, which keep it on disk and pass it to all who watch them. It stands in for
the enrolment until the leader of partition 0 logs one. A dialer now names its own address, and while a relocation holds, no other machine may connect under that
member's name. Otherwise the old machine and the new could each make a majority with one survivor. The successor is then an ordinary empty disk.

**Tests.** `RelocationTest`, and on real processes `LostMemberTest`.

**Cost.** Two messages, a field in the links' handshake, and a file in a member's data folder.
