#!/usr/bin/env python3
"""In the simulator, the third funds member in turn to get empty disks is still refilling its own archive 20 s later.

Any change to the simulated timing can give this seed another story.
"""
import subprocess
import sys

run = subprocess.run(["./kestrel", "sim", "--auctions", "--fix", "--seed", "399651306665"], capture_output=True, text=True)
lags = "waited in vain for every copy to be repaired" in run.stdout + run.stderr
print(f"expected every copy to be repaired; {'one is not' if lags else f'the run ended with {run.returncode}'}")
sys.exit(1 if lags else 2 if run.returncode else 0)
