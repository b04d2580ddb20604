# Readable code

**The problem.** At 0.6.0, four of 15 source files drawn at random could not be read without their author. Many classes opened with a
comment that was true and short, but named neither the job nor the reason, and used words of this project alone.

No stored byte changes. Some messages have other words, `--help` has headings, and a restore checks its invariants. Nothing was timed.

## Comments

A script printed the opening comments of all 1,648 classes, and about 390 were rewritten. Each now starts with what the class does, in the field's
words (lease, fencing token, group commit, token bucket), and goes on to what would go wrong without it. The comments of fields and methods were left alone,
but for the renames, so the riddles that remain are mostly there. No fresh reader has drawn files since.

The first renames had changed the classes and left their variables: a `ClusterHealth` was still called `census`. Those now follow. These stay, since users rely on them:

- `sick` and `whole` in JSON and metrics, and the log lines that end in `is whole again`, which alerts look for.
- `--door`, `doors-HOST.pem` and the setting `ailments`.
- The `TAPE_` changes of funds, which `inspect` prints, and `WHEREABOUTS`, which the pinned lists of messages name.

The simulator runs 0.6.0's classes beside today's, so a rename of anything that the two share needs a line in `ReleaseLoader`.

## Old formats

`protocol`, `log`, `funds`, `fix` and `cluster` each have a package `legacy`, for whole classes that only an earlier release's data needs.

| Left in place | Why |
|---|---|
| The predicates of `Rules`, in funds and matching | An old log must replay to the same bytes. They are branches within today's logic, and a copy of that logic for each release would be worse |
| A field that an older file or FIX record lacks | It is one line of the reader, which would otherwise be written twice |
| `OldArchives`, `MarkKeeper`, `SupersededGuard` | They fence a running venue of 0.6.0. Moving the first was tried, and would have made seven internals public |

A search for code that serves only programs older than 0.6.0 found none to remove. Their links are refused at the handshake. What looks like such code
reads what they stored, a client's old cursor included, or keeps a message's number in place for 0.6.0.

## Tests and tools

- A node's warm-up imported `bench` for one helper, and named its driver's class. `NodeImportsTest` now follows every reference from `NodeCommand`, and allows none into `bench`, the checker or the simulator.
  The release still has their jars, since `bench` and `sim` are commands, and a warm-up's driver uses them in a JVM of its own.
- FIX's larger tests stay in the simulator. Each needs a whole cluster, and `access` may not depend on `hosting`. [The folder's README](../access/README.md) says where they are.
- The simulator restores through the product's `NewHistory` and `OfflineLog` (`sim --rivals`). Reading a backup's folder and the archives is covered only on real files.

## Duplicates

A search for runs of six like lines, against 0.6.0, gave 596 pairs, of which 25 were the same to the letter. The largest 200 were looked through. Written once now:
the AVL rotations of `LevelTree` and `TrailingStops`, the simulator's waits, the refusal of a message on a stream that only sends, and three test fixtures.

The rest of those are declarations: constructors, a record's `with` methods, an interface's parameters (`FinalState`), and one-line overrides (`Genesis` and `RoundRunner`).
Two chaos scenarios share four lines of set-up, and two tests in different modules share five. The checker repeats the trading rules on purpose.

## Not split

`Store` has 712 lines, but snapshots, repair, retention and archiving are already classes of their own. What is left changes the same few fields, so a split would only spread those over two files.
`Dialer` does have two jobs, choosing a gateway and timing one connection's silence. It was being changed for crowds at the time, and the second job can still be taken out of its inner class `Line`.

## A stranger's reading

A model that had not seen the code drew 15 files at random, and could explain 11, where 13 were asked for. It could follow an order by the architecture page.
The comments of the other four were then rewritten: `Auctions`, `LevelTree`, `RetiredBatches` and `CheckerShare`. Nobody drew again, so about a quarter of the files may still be as hard.

The manual went from 82,800 words to 54,000. About 20,000 of those moved to the modules' own pages and to this journal. The reader found facts missing in two pages of three, so every page was compared with its old text, and about 150 came back.
