# A restored TLS venue could start on only one host, and nothing had said so

Found by a model tester that had not written the code, following the manual on three hosts.

**How it showed.** `backup`, its check and `restore` succeeded. `up` then failed on the other hosts, for want of their certificates.

**Cause.** Each host has only its own certificate, as it should, and so has its backup. The check asked for one only for hosts that were new.

**Fix.** The check and the restore name the hosts that lack one, and both ways to get it. The runbook says to keep the authority's key.

**Test.** `RestoreTest.itNamesTheHostsThatTheBackupHasNoCertificateFor`.

**Cost.** None known.
