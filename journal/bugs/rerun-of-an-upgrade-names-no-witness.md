# The rerun of a killed upgrade named no witness

**Found by** a model tester.

**How it showed.** The rerun of `upgrade finalize --witness W`, or of the `up` that upgrades several partitions, exited with 0, and every withdrawal got `no_witness`.

**Cause.** Both name the witness after the step that tells a rerun that nothing is left to do.

**Fix.** `finalize` does its later steps in every run. `up` notes the witness in `run/` before it raises the folder's version, and names it whenever the note is there.

**Test.** Both cases of `WitnessUpgradeTest`.
