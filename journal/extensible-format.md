# An extensible format

## The problem

Release 0.5.0 had used 8 of the 8 codes of a lane's record, and 59 of the 64 of a funds change. Every planned feature adds some.
A field of an order had a flag, a public field in `Request`, a line in each of `copyFrom` and `reset`, and four places in `RequestCodec`.
A client failed on any code that it lacked, so the list of reasons was frozen, and new causes went out under old names.

Two things were fixed in advance. Old logs replay to the same bytes. And the plain order must not get slower: `PlainResult` finds its end by counting varints.

## Options

| For an order's fields | Plain order | Old logs | Verdict |
|---|---|---|---|
| A schema compiler, such as SBE or Protocol Buffers | Fixed offsets or a tag for each field, where a plain order now takes as few as 6 bytes | A shard writes its requests again as it replays, so the old *writer* would have to stay too | No |
| Every option into a tagged block, from 0.6.0 on | The same | Two writers, and a version in every codec | No |
| More flags | The same | The same bytes | 16 were left, but nothing could pass over a flag that it lacks, and each cost the same edits |
| **The old flags stay, and one more announces a block** | The same | The same bytes, with no version in the codec | Chosen |

These were judged by reading, and only the last was built. It needs no reader for old logs at all, since a request with no block is what it always was.

## What was built

- **Escapes.** Byte 63 of a funds body, and byte `0xE0` of a lane, are followed by a varint. No release wrote either.
- **`Fields`**, the block. Its bytes are canonical: tags rise, nothing is zero, no varint is padded. So it is kept as bytes, copied as bytes and compared as bytes,
  and twins cannot differ in it. Orders, pairs and the venue have one each.
- **`OrderField`.** One constant gives a field its tag, its release, and its part. *Terms* are logged and reported. *Identity* ends at funds. A *decision* is added by funds, and refused from a client.
  A made-up release with a number and a run of bytes took one line each to get from a client, through both logs, into the reports ([the trial](active-version.md#the-trial)).
  What gives a field its meaning, and its name in each API, is still written by hand.
- **Three readers.** A process that meets an unknown tag in a log stops, since the field may change what the record means. A client drops it.
  Funds rejects a client's request with one as `unsupported`, and keeps the connection: during an upgrade a gateway can be ahead of its leader.
- **Codes.** A reason goes out as twice its code, plus one if it may be retried. An outcome, removal or state that a client lacks reads as `OTHER`, which is each enum's last constant and so takes no code.
  Mapping it to the nearest known state was rejected: the client would be told something false.

All this changed the client's wire once, to version 3. That also shuts out [the client of 0.4.0](bugs/earlier-client-is-told-forbidden-of-a-moved-batch.md).

## Declaring cold messages once: built, and taken out

Commit `6af4ae0b` derived each plain operation's bytes from its record's components, by reflection, and so deleted the reader and the writer of 24 of them.
The guess was that operations are too rare for speed to matter. But rare means cold, and they run on the funds leader's thread, where every order waits for them.
This is the thread's CPU time for the first write and read of each kind, in that order, in a fresh JVM with no start-up cache. Three runs, on a crowded host:

| ms | `MoveTwin`, which also loads all kinds | `SetFees` | `RoomStep` | `RetireBatch` |
|---|---|---|---|---|
| By hand (0.5.0) | 33 to 38 | 0.1 | 0.1 | 5 to 6 |
| By reflection | 62 to 63 | 4 to 6 | 35 to 39 | 19 to 25 |

Funds issues three of those four by itself, one of them after a failure. Warming them up at each start would move the cost to the restart. So the codecs are by hand again, and
`StoredOperationsTest` stays, with bytes that 0.5.0 wrote. Generating them in the build would have neither cost, and was not tried.

## What was not done

`Request` is not three objects. Its terms are read on every hot path and in hundreds of places, and a second object is a second cache line for each order.
The four fields of the FIX API moved into the block, as identity. Resetting or copying a plain request now does four stores fewer. A FIX request allocates a few small arrays more, at the gateway and at the funds leader. Neither was measured.
`resent`, `firstSentMicros` and `isStreamed` stay, since clients' stored checkpoints have their flags.

## Wrong guesses

- `unsupported` and `not_active` were first meant for `TermsCheck`'s lasting verdicts, which funds does not remember. But an upgrade changes them, so a slow copy of a rejected order would have been accepted. They leave a receipt.
- The five older options looked worth moving into the block, until it was seen that replay re-encodes them.
