# A killed `key issue` could not be run again

**Found by** a model tester, on real processes.

**How it showed.** Every rerun failed with "a file is in the way", and the key did not exist.

**Cause.** The secret's file was made before the pending action was saved, so a rerun did not know the file as its own.

**Fix.** The action is saved first, then the secret, and only then is the action sent. A rerun that finds neither the key nor that action's secret starts again, and replaces an empty file.

**Not chosen.** Taking over any file with that id. After a restore that undid a key and its revocation, that would bring a stolen secret back.

**Test.** `OperatorCommandsTest.keyIssueThatWasKilledAsItSavedItsSecretStartsAgain`.
