#!/usr/bin/env python3
"""In the simulator, with a disk budget of 384 KiB, a leader that handed over for a slow disk is still recovering 20 s after its cure.

Any change to the simulated timing can give this seed another story.
"""
import subprocess
import sys

run = subprocess.run(["./kestrel", "sim", "--seed", "771047831545", "--fix"], capture_output=True, text=True, timeout=200)
stalls = "waited in vain for every process to be live again" in run.stdout + run.stderr
print(f"expected every process to be live again; {'one is not' if stalls else f'the run ended with {run.returncode}'}")
sys.exit(1 if stalls else 2 if run.returncode else 0)
