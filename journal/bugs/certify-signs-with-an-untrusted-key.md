# `certify` signed with a key that nobody trusted

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** An operator's own issuer was in `authority.pem`, and the key from `init` was still there. `certify` replaced a good certificate and exited with 0, and a process that restarted never came back.

**Cause.** It checked only that both files existed. So did the commands that certify a new host.

**Fix.** One check, `Certificates.canIssue`, asks whether the key's certificate is among the trusted ones. `certify` refuses otherwise, and the other commands ask for the host's own file.

**Test.** `CertificatesTest.aKeyThatTheClusterDoesNotTrustReplacesNoCertificate`.

**Cost.** None known.
