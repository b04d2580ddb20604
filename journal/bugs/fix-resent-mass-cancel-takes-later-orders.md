# A resent FIX mass cancel took later orders

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A mass cancel without `Account` and then an order for another account reached funds, and the gateway died. The copy cancelled that account's orders too.

**Cause.** The copy worked out its accounts anew. By reading, a part that had been refused would also take a later order of its own account.

**Fix.** The accounts are on the tape before any later order can reach funds. An order for one of them waits until that part is accepted, or the answer is on the tape.

**Cost.** Such an order waits for one commit, and is refused retryably after 2 s.

**Tests.** `FixCopiesTest.aResentMassCancelCoversTheAccountsThatItsFirstCopyDid` and `anOrderWaitsForTheAnswerToAMassCancelOfItsAccount`.
