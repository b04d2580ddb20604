# `standby init` failed halfway on an old site with a mount

**Found by** a model tester, on real processes.

**How it showed.** "Device or resource busy". With a mount at `data/`, a rerun failed too.

**Cause.** It renames each part of the folder, and needed the old secret, which it had moved.

**Fix.** It refuses before it changes anything, and names the mount. A rerun finds the secret where it was moved to. From reading, a standby's placement could also change with a process's zone, so `followed.toml` now keeps it.

**Test.** `StandbyFolderTest`. The mount was checked by the tester's script, since it needs root.
