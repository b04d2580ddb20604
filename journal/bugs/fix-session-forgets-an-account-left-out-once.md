# A FIX session forgot its orders in an account that it left out once

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** After a reset without the account, and another with it, the session got no report of its order there, and its mass cancel left that order.

**Cause.** A change of accounts dropped the rows of those that were left out.

**Fix.** The rows stay, and nothing uses them meanwhile. When the account comes back they are brought up to date as after a gap, and a News message says that reports are missing.

**Test.** `FixResumeTest.aSessionThatTakesAnAccountBackHearsOfItsOrdersThereAgain`.

**Cost.** The rows of accounts that are left out keep their room on the tape.
