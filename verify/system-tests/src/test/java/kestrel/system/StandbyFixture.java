package kestrel.system;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.platform.Address;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two sites of real processes, and their witness. */
@Timeout(600)
abstract class StandbyFixture {
    @TempDir
    Path files = Path.of("");

    String witness = "witness";

    TestCluster addStandby(TestCluster live, Path out) {
        init(live, out).output();
        TestCluster standby = new TestCluster(ClusterFolder.open(out));
        try {
            standby.succeed("up");
            awaitReady(standby);
            return standby;
        } catch (RuntimeException | AssertionError e) {
            standby.close();
            throw e;
        }
    }

    Invocation init(TestCluster live, Path out) {
        return live.run("standby init", "--out=" + out, "--witness=" + files.resolve(witness));
    }

    static void awaitReady(TestCluster standby) {
        TestCluster.await(() -> standby.succeed("standby status", "--json").contains("\"ready\":true"));
    }

    static String holdings(TestCluster site) {
        TestCluster.awaitSettled(site.folder.path());
        return site.succeed("balances") + site.succeed("orders") + site.succeed("orders", "--closed", "--account=1");
    }

    /** The answer's status and body. */
    static String get(TestCluster site, String call) throws IOException {
        Address http = Objects.requireNonNull(
                site.folder.member("gateway-0").endpoints().http());
        HttpURLConnection connection = (HttpURLConnection)
                URI.create(site.folder.url(http) + "/v1/" + call).toURL().openConnection();
        connection.setRequestProperty(
                "Authorization", "Bearer operator:" + site.folder.operator().secret());
        int status = connection.getResponseCode();
        try (InputStream answer = status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
            return status + " " + new String(answer.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    Path money() throws IOException {
        return Files.writeString(files.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");
    }
}
