package kestrel.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.bucket.BucketDisk;
import kestrel.cli.Invocation;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real S3 server, which the tests of one class share. */
@Tag("external")
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BucketFixture {
    Path scratch;

    Seaweed server;

    @BeforeAll
    void startServer(@TempDir Path folder) throws IOException {
        scratch = folder;
        server = new Seaweed(Files.createDirectory(scratch.resolve("weed")));
    }

    @AfterAll
    void stopServer() {
        server.close();
    }

    Invocation useBucket(TestCluster cluster, String bucket, String secret) throws IOException {
        return useBucket(cluster, bucket, secret, "venue");
    }

    Invocation useBucket(TestCluster cluster, String bucket, String secret, String prefix) throws IOException {
        return useBucket(cluster, server, bucket, secret, prefix);
    }

    Invocation useBucket(TestCluster cluster, Seaweed at, String bucket, String secret, String prefix)
            throws IOException {
        return cluster.run(
                "archive",
                "--endpoint=" + at.spec("venue").endpoint(),
                "--bucket=" + bucket,
                "--prefix=" + prefix,
                "--access-key=" + Seaweed.ACCESS_KEY,
                "--secret-file=" + Files.writeString(scratch.resolve("secret"), secret + "\n"));
    }

    BucketDisk disk(String prefix, String process) {
        return new BucketDisk(server.spec(prefix), new FolderDisk(scratch.resolve(prefix + "-" + process)));
    }
}
