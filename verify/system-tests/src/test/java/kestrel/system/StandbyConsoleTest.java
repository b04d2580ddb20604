package kestrel.system;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Objects;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A standby's gateway never has a lease, so its console goes by the keys that the members have followed. */
@Timeout(600)
class StandbyConsoleTest {
    @Test
    void aKeyThatTheVenueHasRevokedIsSignedOut(@TempDir Path files) {
        try (TestCluster live = new TestCluster(files.resolve("live"))) {
            live.upAndFund();
            live.succeed("standby init", "--out=" + files.resolve("standby"), "--witness=" + files.resolve("witness"));
            try (TestCluster standby = new TestCluster(ClusterFolder.open(files.resolve("standby")))) {
                standby.succeed("up");
                Path file = files.resolve("night.toml");
                live.succeed("key issue night", "--access=operate", "--accounts=all", "--out=" + file);
                Credential night = Credential.readPrivate(file);
                awaitState(standby, night, "\"outline\":\"standby\"");

                live.succeed("key revoke night");

                awaitState(standby, night, "bad_key");
                awaitState(standby, new Credential("operator", "mistyped"), "bad_key");
                awaitState(standby, new Credential("nobody", "secret"), "bad_key");
                awaitState(standby, live.folder.trader(), "forbidden");

                standby.succeed("down");
                awaitState(live, live.folder.operator(), "\"ready\":false,\"why\":\"it is silent\"");
            }
        }
    }

    private static void awaitState(TestCluster site, Credential key, String part) {
        String url = site.folder.url(Objects.requireNonNull(
                site.folder.member("gateway-0").endpoints().http()));
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/console/state"))
                .header("Authorization", "Bearer " + key.id() + ":" + key.secret())
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            TestCluster.await(() -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join()
                    .body()
                    .contains(part));
        }
    }
}
