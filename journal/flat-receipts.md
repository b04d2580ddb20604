# Named requests and flat receipts

## The problem

Every request through FIX, WebSocket or HTTP is marked `once`, and a FIX request has one or two texts besides. By `time-machines`, such a request cost the
deciding thread 3.1 to 4.0 times a binary one through WebSocket, and 5.6 to 7.1 times through FIX with text ids. That thread sets a partition's rate.

## What was built

1. **A request holds its options itself.** Reading one used to make a string, two records and a block of fields, in each of nine processes. The bytes on the wire and in the shards' slices are unchanged.
2. **An open order is its own receipt,** in one cache line that its slot leads to. It used to have a row in each of two hash tables.
3. **Any other receipt is written once,** as whole words in a ring, and a cancel's is marked when its shard answers. It used to be inserted, found, finished, queued, packed into varints and removed.
