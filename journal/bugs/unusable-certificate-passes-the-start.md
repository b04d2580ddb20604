# A certificate that no handshake could use passed the start

**Found by** a model tester of 0.5.0.

**How it showed.** With a renewed certificate beside its old key, every process was live and each HTTPS handshake failed. Tried in `host-HOST.pem` on 0.5.0, RSA, P-256 and P-384 worked. With P-521 or Ed25519 `up` waited in vain,
and with RSA-PSS it named no file.

**Cause.** The key was only parsed. And BoringSSL, which carries the links, does not take those three.

**Fix.** A key must be its certificate's, and a host's must be of a kind that links take. Otherwise the start fails and names the file. Using the JDK's TLS for the other kinds
would have needed it at every end that connects, clients included.

**Test.** `CertificatesTest`.
