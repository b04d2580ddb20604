# Requests to a bucket hung, or were not repeated

**Found by** a model tester of 0.5.0, with a stand-in for S3.

| How it showed | Cause | Fix |
|---|---|---|
| An HTTPS upload that stalled was never cut off, and no other timeout of the JVM fired | Closing a TLS socket waits for the stuck write, and it did so on the JDK's one timer thread | The upload runs on a virtual thread, whose interruption closes the socket beneath |
| One 503 ended a restore | Only uploads were repeated | All four requests are, with pauses that double |
| An endpoint with `:80` got `SignatureDoesNotMatch` | The port was signed, and left out of the `Host` header | The scheme's own port is dropped |
| After a 500, `kestrel archive` said that the server ignores `If-None-Match` | The retry met its own object | Only the second upload's answer is judged |

[A larger client was weighed](../one-archiver.md#the-s3-client).

**Tests.** `BucketTest` and `BucketSpecTest`.

**Cost.** A bucket that is down takes up to 3 s to be called so.
