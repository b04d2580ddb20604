#!/usr/bin/env python3
"""`key issue --out A` is interrupted, and is run again with `--out B`. It says "done" and exits with 0, and B does not exist.

With `control` the first run is left out.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create()
    terms = ["acme", "--access", "trade", "--accounts", "1-9"]
    if not CONTROL:
        first = background("key", "issue", "--dir", venue.dir, *terms, "--out", tmp / "a.toml")
        while first.poll() is None and not any(file.stat().st_size for file in venue.dir.glob("pending/*")):
            time.sleep(0.0005)
        first.kill()
        if first.wait() == 0:
            verdict(2, "could not stage the case: the command was too quick")
    again = venue.run("key issue", *terms, "--out", tmp / "b.toml", check=False)
    verdict(int(again.returncode == 0 and not (tmp / "b.toml").exists()),
            f"expected the secret in the named file, or a failure; got exit code {again.returncode}, and the file {'exists' if (tmp / 'b.toml').exists() else 'is missing'}: {again.said[:60]}")
