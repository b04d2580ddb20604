# One key could use up the room for quoting, for good

**Found by** reading the code, before quotes were released.

**Cause.** Funds keeps a row for every account and pair that has ever quoted, and refused a new one only when the table was full. A key with many accounts could fill it, and every other firm's first quote on a pair would then be `at_capacity`.

**Fix.** Rows beyond the first half are charged to their key, by the rule for open orders (`OrderShares`). The charge is logged, since the rows stay and a count in the leader alone would give a fresh share after each election.
A model tester later showed the same in the table of value limits, which now has shares too. A limit can be turned off, so each charged row names its key, and gives the share back.

**Test.** `QuoterShareTest`.
