# Judging fee classes, firms, relisting and the limit across pairs

**Problem.** The checker and the reference book must know these rules without sharing the venue's mistakes. A model that had not built them wrote both, from the trading rules and a description of the records.
For relisting it also read how the shard carries a maker's protection over, on which the rules are silent.

- **An order's terms are taken from the venue, and then judged.** An operator's change races with orders, so a client cannot know which an order got. Trying every mix would branch the book.
  The checker takes the terms that the order's events state, and requires that its account can have had them between the order's sending and its acceptance (`Timeline`).
- **A relisted pair is one desk with several books.** Its ids share numbers, requests in flight, mass cancels and timers. A desk for each id would have had to share all of those.
- **The limit across pairs is judged last.** Only the maker's later reports say where it stopped a sweep, and nothing says in which order two pairs' fills were counted.
  So once a limit is sent, books are run only at the end, take the venue's word for each trip, and `ValueLimits` then judges those words. That keeps every request in memory, which suits the simulator and not `bench`.
  It requires that a trip had the fills for it, that one pair's fills trip it at once, and that all pairs' together leave no ladder standing. It does not know shards, so it cannot require exactness among one shard's pairs. The reference book does.

## What it found

[A level that another account of its firm cancelled stayed locked](bugs/firms-level-stays-locked.md), in its first minute. A stop that met an ended pair was reported without its stop price.
