# A slightly fast clock moved the time of two members that restarted

Found by a model, and shown on real processes.

**How it showed.** One member was out, and the other two restarted, one with a clock that was steadily 0.9 s fast. Trades were dated 0.9 s after their answers, and an order with 0.7 s left was `stale`.

**Cause.** Of two clocks within a second, members took the later, and never looked at the skews that they keep. Those would not have helped: a fast clock's was written only beyond 5 s.
The choice was also made again at each answer, so two members followed a clock that moved ahead after their start.

**Fix.** A skew is written when it changes by 50 ms, and decides at any distance that it explains. Once a sharp reading shows that two close clocks agree, or differ as before, the monotonic clock votes for the absent member.

**No fix is possible** for a clock that goes wrong while both members are down. One that is 0.9 s fast and one that is 0.9 s slow then give the same readings. They take the later until the third is back.

**Tests.** In `VenueClockTest`, `aClockThatIsSteadilyALittleWrongMovesNoStampWhenTwoMembersRestart`, `twoMembersThatStartedWithSoundClocksDoNotFollowOneThatLaterMoves` and `aSmallSkewDoesNotExplainALargeDifference`.

**Cost.** While a member is out, a drifting clock costs a synced write for each 50 ms.
