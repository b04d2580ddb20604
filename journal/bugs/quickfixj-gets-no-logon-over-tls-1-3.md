# QuickFIX/J got no Logon over TLS 1.3

**Found** by the model that wrote the FIX door's tests. The manual had told users to choose TLS 1.2.

**How it showed.** Stock QuickFIX/J 2.3.1 finished the handshake, sent its Logon, and timed out. Against the JDK's own TLS 1.3 server it logged on.

**Cause.** BoringSSL sends its session tickets with the first data, which is the Logon's reply. The JDK's trace of the engine shows that it reads the tickets and never decrypts the record behind them. The fault is in its network library, MINA 2.1.4, and the venue's bytes were valid.

**Fix.** A node issues no tickets. Netty has only a property of the process for that, which is set in code, since an existing cluster keeps its files of JVM options.

**Cost.** No TLS 1.3 session is resumed, on any port, so a client that reconnects costs one signature more. Not measured.

**Test.** `FixOperationsTest` takes its settings from the manual, which no longer chooses a version.
