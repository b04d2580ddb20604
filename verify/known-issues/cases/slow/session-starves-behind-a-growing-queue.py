#!/usr/bin/env python3
"""In the simulator, two FIX sessions keep an account's queue in funds growing, and a third session gets no answer for 20 s.

Any change to the simulated timing can give this seed another story.
"""
import subprocess
import sys

run = subprocess.run(["./kestrel", "sim", "--auctions", "--fix", "--seed", "399651306626"], capture_output=True, text=True)
starves = "waited in vain for the trader's results" in run.stdout + run.stderr
print(f"expected an answer to every request; {'some have none' if starves else f'the run ended with {run.returncode}'}")
sys.exit(1 if starves else 2 if run.returncode else 0)
