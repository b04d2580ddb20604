# A host's certificate ended with no alert

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With a `doors-HOST.pem`, every process said that its certificate had a year left. A minute later the host's had ended, and no tool or client could connect.

**Cause.** The metric had the first certificate that the metrics port presents, and no other.

**Fix.** It has the earliest end among the host's chain, the doors' chain and the trusted certificate that issued the host's. Other trusted certificates do not count, since an old authority may stay in that file.

**Test.** `CertificatesTest.theFirstEndCountsWhetherItIsTheHostsOrTheApis`.

**Cost.** A start reads those files once more.
