# A reload took certificates that could not work, and never took an early one

**Found by** a model tester, on real processes.

**How it showed.** Processes took another host's certificate, and gateways an expired `doors-HOST.pem`, so new connections failed. A dangling link in that file's place made the APIs present the host's certificate.
A certificate that came 4 s before its start was refused once, and still not in use when the old one ended.

**Cause.** A reload checked only the chain of the host's certificate. It judged files once for each change of their bytes, although validity also changes with time.

**Fix.** The host's certificate must pass a handshake in memory, with the code that its peers use, so no rule for names is written twice. A new certificate for the APIs must be within its dates, and a link counts as that file.
Refused files are judged again each second, with one note for each reason.

**The first fix caused two bugs,** which a second model tester found. An early file for the APIs held up the renewal of the host's certificate, and a dangling link kept a funds member from starting.
That file is now judged by itself, and only in a reload. Its whole chain must be within its dates.

**Not checked.** The names in the APIs' certificate, since a process does not know the names that firms dial.

**Tests.** `CredentialWatchTest`; `CertificatesTest.aRenewalMustBeTrustedAndNameItsHost` and the next.
