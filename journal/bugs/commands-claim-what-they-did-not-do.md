# Commands reported success for what they had not done

Found by a model tester that had not written the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `partition add` added nothing, on a folder that had been copied as the runbook says | The note of the unfinished command went along | Such notes are in `data/`, which is never copied | `BackupTest.theNoteOfAnUnfinishedCommandIsInThePartThatIsNotCopiedToOtherHosts` |
| A rerun of `key cancel-orders` cancelled nothing | A rerun finished the saved action, which was only the closing remark, and ended | `OperatorCommand.goOn` lets a command go on after that | `OperatorCommandsTest.aRerunOfCancelOrdersCancelsWhatTheKeyHasPlacedSince` |
| A rerun of `key issue` with another `--out` said "done", and wrote no secret | The same | It fails, unless the named file holds the key's secret | `OperatorCommandsTest.aRerunOfKeyIssueFailsIfTheSecretIsInAnotherFile` |
| `status --json` and `targets` exited with 0 into `/dev/full` | `PrintStream` hides errors, and only CSV output asked it | `Main` asks after every command | `FullOutputTest` |
| A second restore left a revoked key in `trader.toml` | The archive had replayed the first restore, so the backup's key was no longer active | A successor that is active counts too | `BackupTest.aSecondRestoreThroughTheFirstOnesArchiveLeavesAWorkingTraderKey` |

**Cost.** A command that has acted, and then cannot print, now exits with 1.
