# A resent order rested after its own key's mass cancel

Found by the model that made [the rule for copies](copy-is-misplaced-around-a-mass-cancel.md), by reading, and then staged on real processes.

**How it showed.** An order was lost, the key's mass cancel was accepted, and the order's copy then rested. Its id was from a higher counter, and its clock was 2 s ahead.
On a WebSocket the id alone did it, if the mass cancel went ahead of the resends. By reading, so did a date alone, if the mass cancel had one from another of the key's hosts.

**Cause.** Two weak signs that agreed were taken as proof. But one key can serve a desk and a program, each with its own clock and counter, and then both signs are false together.

**Fix.** In doubt a copy is not new. Against a mass cancel only these count: the venue's clock, with the whole skew; the leader's own refusal of the first; and the numbers or dates of one
FIX or WebSocket session, which has one sender. No promise stood against this: the manual has always asked for `first_sent` on copies only, and the answer is a refusal.

**What stays, and why.** An undated copy says nothing of its age. Either none is ever placed again in an account that has had a mass cancel, or there is a horizon. It is the minute that the manual
guarantees, after which the id must still be higher. Replaces keep their rule: those of one order come from whoever manages it, and two that were refused must be able to follow each other.

**Cost.** More later copies are refused as `overloaded`: for 5 s after a mass cancel any dated one over HTTP or the binary protocol, and for a minute any undated one, now on a WebSocket too.
A program that puts `first_sent` on first sendings cannot place orders over HTTP in those 5 s, and must leave it out.

**Tests.** `ResentTest.aKeysOwnDatesAndIdsShowNothingWithinTheSkewEither` and `aStreamOrdersOnlyItsOwnRequestsAndOnlyByTheirDates`.
