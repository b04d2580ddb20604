# Bringing the unreleased work onto 0.6.0

## The problem

Commit `6e830f02` has the tree of work that followed `a553feb1`, and on which no full test run ever passed. Its own commits and side branches are gone, so the journal's other files name some commits that no longer exist.
It held stop orders, fee classes and firms, relisting, an order-by-order feed, the order log, a standby for several partitions, and speed work. Meanwhile 0.6.0 was made from the same parent, with 267 commits of fixes.

Git showed conflicts in 162 files. It did not show the dangerous ones: both trees gave the same enum codes other meanings, the unreleased one widened rows that 0.6.0's clients read,
and its new paths went round fixes that 0.6.0 had made in the old ones.

## Options

| Option | Why not, or why |
|---|---|
| Build each feature again on 0.6.0 | About 24,000 lines, most of them sound |
| Apply 0.6.0's fixes to that tree | 0.6.0 is released, so its formats must win, and every one of its fixes would have to be found again |
| One cherry-pick, resolved by module, with all new formats behind one step | Chosen. The features share `Pair`, `Matcher` and `Admission`, so they cannot be picked apart. Where both trees fixed one bug, 0.6.0's fix stands |

A venue of one partition rolls from 0.6.0 and back. One of several partitions stops once, since keeping the shards' live merge of partitions beside the order log would keep two designs for one upgrade.

## Were the gains kept?

The lower median was not, and most of it was the shared memory that was left out. [Waits on one host](one-host-waits.md#where-the-unreleased-trees-median-went) has the runs.

## What was left out

These stay in `6e830f02`. The gains are that tree's own figures.

| Work | Gain | Why it is out |
|---|---|---|
| [Shared-memory links](shared-memory-links.md) | 60 µs of the median; about 200 when timed again | Nothing at the p99, and nothing across hosts |
| [Receipts written once](receipts.md#written-once) | 13 to 19% of the leader's time for FIX and WebSocket | Its leader cannot write 0.6.0's receipts, so it cannot roll |
| FIX's `Baseline`, `Aliases`, `StoreSearch` and `SessionStoreDirectory` | A third of the log's bytes for a FIX session | 0.6.0 has its own search, and new rules for room |
| [Going on from one surviving member](healing.md#two-members-are-lost) | Spares some restores | Its proof rests on rules that 0.6.0 replaced |
| [A limit on the streams of one account](bugs/a-keys-crowd-slows-its-gateway.md) | Bounds a crowd | It breaks documented use |
| A shorter manual, and that tree's figures and checks | About 300 lines | They predate 0.6.0's corrections |
