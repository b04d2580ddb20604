#!/usr/bin/python3
"""A host that runs only a gateway never uses the archive, yet `pack` gives it the key to the archive's bucket."""
from desk import *


def scenario(venue):
    venue.run("init", "--pairs", venue.file("pairs.csv", PAIRS), "--shards", 2, "--gateways", 1, "--base-port", BASE_PORT)
    file = venue.dir / "cluster.toml"
    file.write_text("[[process]]".join(part.replace("127.0.0.1", "127.0.0.2") if '"gateway"' in part else part
                                       for part in file.read_text().split("[[process]]")))
    (venue.dir / "credentials/archive.toml").write_text('version = 1\nid = "bucket"\nsecret = "made up"\n')
    venue.run("pack", "127.0.0.2", "--to", venue.root / "packed")
    given = sorted(file.name for file in (venue.root / "packed/credentials").iterdir())
    return "archive.toml" not in given, f"the gateway's host is given {given}"


conclude(scenario)
