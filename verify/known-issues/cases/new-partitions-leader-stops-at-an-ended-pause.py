#!/usr/bin/python3
"""An operator ends a breaker's pause while the shard is down, and a partition is added before the shard reports that."""

from seeds import show

show(900904810576, ["--everything", "--fix"], "cannot accept missingValue")
