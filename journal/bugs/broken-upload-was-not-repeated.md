# A broken upload was not tried again

**Found by** a model tester, on a mock server and on SeaweedFS.

**How it showed.** An upload whose connection broke failed at once, though the manual says that it is repeated. A conditional put of 16 MiB over an object that existed threw, where it should have said that the object was there.

**Cause.** Only a `SocketException` counted as a broken connection, and the JDK reports a failed write of a body as a plain `IOException`. SeaweedFS answers 412 and closes without reading a large body, so that write fails too, and the answer is never read.

**Fix.** The failures that last are listed instead: a refusal, a timeout, an unknown host and a bad certificate. Any other failure of I/O is repeated, for all four requests. After a conditional upload was cut off, the next attempt first asks whether the object exists.
A full S3 client was not taken: the fix is 20 lines, and the bounds on memory and the ban on credentials from the environment would have to be shown again.

**Test.** `BucketTest.anUploadWhoseConnectionBreaksIsTriedAgain` and the next.
