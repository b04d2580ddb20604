#!/usr/bin/env python3
"""The Java client reports a replace that locked more money as ACCEPTED with `locked` 0, if its events fell in a gap.

A client sends the replace to a stopped gateway, takes a checkpoint and ends. Other traffic then has the shard's log trimmed,
and a new client resumes from the checkpoint.
"""
from firm_program import start_java, verdict
from testbed import main

SETTINGS = "resume_grace_ms=1000", "segment_bytes=1048576", "shard_replay_bytes=1048576", "snapshot_interval_ms=1000"


def stage(cluster):
    cluster.start(*(word for setting in SETTINGS for word in ("--set", setting)))
    cluster.deposit([(1, "EUR", 1000), (2, "EUR", 1_000_000)], "opening")
    return verdict(start_java(cluster, "ReplaceInGap.java", cluster.pid("gateway-0")), 200)


main(stage, 300)
