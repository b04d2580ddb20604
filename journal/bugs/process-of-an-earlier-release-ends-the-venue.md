# One process of an earlier release ended every upgraded one

Found by a model tester that had not written the code.

**How it showed.** A funds host was off during an upgrade, and came back with 0.3.0. All ten upgraded processes ended on its first message.
`status`, `restart` and `backup` ended in a stack trace on a cluster of an earlier release.

**Cause.** The messages changed in 0.3.0 and again in 0.4.0, and the links' version stayed 3. Nothing tied the two together.

**Fix.** Links have version 4, so every earlier release is refused in the handshake, and the commands say so.

Not done: catching a malformed message and closing only its link. A handler may have changed its state by then, and the checksum has already ruled out the network.

**Tests.** `LinkFormatTest` lists what each method writes into a message, and fails when that differs from the list that is kept for the version. It does not see the two questions that market data asks, whose module comes later. `StrangerTest` has the message of `status`.

**Cost.** The upgrade cannot be rolled.
