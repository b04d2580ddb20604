"""For a case that only the simulator stages. A seed keeps its story until the product's timing changes."""

import subprocess
import sys


def show(seed, options, failure):
    """Exits with 1 if the seed fails with that text, with 0 if it passes, and otherwise with 2."""
    run = subprocess.run(["./kestrel", "sim", "--seed", str(seed), *options], capture_output=True, text=True)
    said = next((line for line in run.stdout.splitlines() if line.startswith(f"seed {seed} failed: ")), "")
    print(said or run.stderr.strip() or f"seed {seed} passed")
    sys.exit(1 if failure in said else 0 if run.returncode == 0 else 2)
