# A standby's gaps in the ledger were compared by size

**Found by** a model, by reading, and then staged on real processes.

**How it showed.** A standby was made of a venue whose ledger had a gap. The missing files were put back, and a smaller file was then lost at the standby. It still said that it `could be promoted`.

**Cause.** A standby may lack what the live site had lost. It knew only how many bytes that was.

**Fix.** `followed.toml` notes each gap, a twin's status has each hole, and every hole must lie in a gap.

**Test.** `OwnProcessesTest.aStandbysLedgerMayLackOnlyWhatTheLiveSiteHadLost`.

**Cost.** Two formats changed that no release has: that entry of `followed.toml`, and that field of the status.
