# A rerun said `done` of a pair that had been listed anew

**Found by** a model tester, on real processes.

**How it showed.** `pair state BTC-USD halted` was killed after it took effect. The pair was opened and relisted. The same command then printed `done`, and the pair went on taking orders. `pair fees`, `pair delist` and `pair relist` did the same.

**Cause.** A rerun gets the first run's decision, and then checks that its effect is still in force by applying the action again. It took any refusal for "that is there already". But the action holds the id of one listing, and every action on an ended listing is refused.

Reading found more of the kind. A rerun of `pair add` said `done` whatever terms the pair had by then, one of `fees class` did so if a later pair ruled its rates out, and one of `venue witness` never looked at the witness. A rerun of `pair protect` could not describe its action on an ended listing, and so would have failed each time without forgetting it.

**Options.**

| Option | Verdict |
|---|---|
| Fail every rerun whose listing has ended | A relisting keeps the pair's state, fees and guards, so this would call a halt undone that still holds |
| Let pending actions expire | The wrong answer stays until then, and a late rerun acts twice |
| Judge the latest listing of that name, and count a refusal as "does not hold" | Chosen |

**Fix.** `Aftermath` moves each action on a pair to its latest listing. An action that adds something, and so is always refused the second time, has a check of its own for what it added. Any other refusal now means that the action does not hold, so a kind that is forgotten fails instead of saying `done`. A reference price given to an ended listing does not hold.

**Cost.** None. The checks read the venue that the command already has.

**Tests.** `OperatorCommandsTest.aRerunJudgesAPairByItsLatestListing` and `aRerunOfAListingSaysDoneOnlyWhileThePairHasThoseTerms`.
