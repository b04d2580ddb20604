# Sending an old deposit again killed processes

Found by a model tester that had not written the code, on default settings with no fault, on a host with six cores or more.

**How it showed.** A client sent batches of deposits again that funds had retired to the ledger. Messages between processes were garbled,
and funds members and their peers stopped. By reading, some garbled messages could pass their checksum.

**Cause.** The funds machine runs on a partner thread. `BatchKeeper` asked `BatchFinder` from there, which used the mesh's one encoder and
its sockets while the loop did too. The answer came back on the loop, and changed the keeper's fields under the partner. Only comments kept
the threads apart, and the simulator ran both on one.

By reading, a follower also cancelled a snapshot, which thaws the machine's arrays, while its partner was still applying entries.

**Fix.** `BatchLookups` queues each question for the loop, and makes each answer a task of the partner. `Replica` drains the partner before it
drops its state, and `SnapshotTaker` checks that.

For the kind: `Platform.requireOwnThread` is called by links, sockets and partners, so a stray call stops the process before it changes anything.
In the simulator every task of a worker or a partner counts as another thread, even when it runs at once, and may not touch the platform.

**Tests.** With the check and without the fix, 15 of the first 16 seeds fail (the planted bug `ledger-asked-from-the-partner`).
`NetworkTest.anotherThreadIsRefusedBeforeItSendsAnything` and `WorldTest.aTaskThatTouchesThePlatformStopsItsProcessWhereverItRuns` cover the checks, and `ReplicaTest` the draining.
The tester's script then sent 3,620 repeated deposits with no message damaged.

**Cost.** One comparison of threads for each message, and one more turn for a search of the ledger.
