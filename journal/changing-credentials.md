# Changing credentials with no stop

**Problem.** A new certificate needed a restart. A new secret needed a full stop, since processes with different ones could not link.

## Noticing a change

| Option | |
|---|---|
| A signal, or a command | One more step to forget, and tools that renew certificates only write files |
| Read the files for each connection | Disk reads on a loop, and a half-copied file would refuse peers |
| Compare the files every second, on a thread | Chosen. What cannot be used is noted, and changes nothing |

## The secret

| Option | |
|---|---|
| Put it in the funds log | It would reach archives and backups, and a process needs it to read that log |
| Accept two, but prove one | Three rounds of copying: accept, switch, drop |
| Prove all that an end has | Chosen: two rounds. With one secret the handshake's bytes are as before |

Retiring a secret must end a link that knows only that one. Closing every link would do, but costs an election. So each end signs the handshake again when its secrets change, and only links with none in common close.

**A wrong guess:** that the secret only opens links. It also tags the data files, names the bucket's prefix and signs the ledger's permanent cursors. Giving it a type of its own made the compiler find them all.
A first design kept two hashes of the first secret, but cursors that clients hold need the secret itself. So the file keeps it as `origin`. Whoever has stolen it, and has an API key too, can still make up a cursor.

**A standby** first kept the live site's secret among its other notes, so `retire` had to refuse. It now has a plain copy of the same file, which it watches too. `retire` asks the live leader which of the standby's links have proved the new secret.

**Not done.** A new authority is read too, but no command makes one beside the old, and a client trusts what it was started with.
