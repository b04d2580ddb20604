# An Ed25519 certificate did not serve TLS 1.2, and some kinds served nothing

**Found** by a model tester that had not written the code, and widened by the model that fixed it.

**How it showed.** With an Ed25519 certificate in `doors-HOST.pem`, every TLS 1.2 handshake on FIX and HTTP failed. With Ed448 or RSA-PSS the gateway was live, and closed every connection to those ports.

**Cause.** Netty finds no Ed25519 key for TLS 1.2 when it uses BoringSSL, and cannot load the other two at all.

**Fix.** The doors use the JDK's TLS for a key that is neither EC nor RSA.

**Cost.** With such a key the doors have the JDK's [longer tail](../small-machines.md), which an Ed25519 key did not have over TLS 1.3.

**Test.** `ApiCertificateTest`.
