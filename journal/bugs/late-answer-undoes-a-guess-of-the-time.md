# One pause let a fast clock move the time of two members

**Found** by a model tester that read the fix for a fast clock behind a slow link.

**How it showed.** One member was out, and the other two restarted, one with a clock that was steadily 1.5 s fast. After the sound one was paused for 2.2 s, trades were dated 1.49 s after their answers, and an order with 0.7 s left was `stale`.

**Cause.** The two had rightly guessed which clock was wrong. The answer that the pause held up was so vague that the fast clock fitted it, and that counted as agreement.

**Fix.** A guess stands through a reading that is vaguer than 100 ms, unless the third member's rules out the member's own clock, or another member is sure of the time.

**Cost.** Two members that start without the third, on a link that stays slower than that, keep their first guess.

**Test.** `VenueClockTest.aLateAnswerDoesNotUndoThatChoice`. Only its fast clock failed without the fix.
