package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.LocalProcesses;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs a page's commands as one script, with curl, jq and Python, and compares its answers with those shown. */
@Tag("external")
class HttpManualTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath();

    @Test
    void theExamplesPrintWhatTheManualShows(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException, InterruptedException {
        Files.createDirectory(folder.resolve("examples"));
        Files.copy(
                ROOT.resolve("examples/market_maker.py"),
                folder.resolve("examples/market_maker.py"),
                StandardCopyOption.COPY_ATTRIBUTES);
        follow("http.md", folder, "k");
        assertThat(folder.resolve("maker.log"))
                .hasContent("sell 0.1 at 60005 position -0.1\nreversed sell 0.1 position 0.0");
    }

    @Test
    void theMarketMakerQuotesOnlyOnceItsTimerIsSet() throws IOException, InterruptedException {
        Process python = new ProcessBuilder("/usr/bin/python3", "-B", "-c", """
                        import argparse, asyncio, json
                        from market_maker import Maker

                        class Venue:
                            sent = None

                            async def send(self, text):
                                self.sent = json.loads(text)
                                print("quotes" if isinstance(self.sent, list) else self.sent["op"])

                            async def __aiter__(self):
                                yield json.dumps({"type": "ready"})
                                for answer in {"type": "error", "status": 503}, {"type": "reply"}:
                                    print(answer["type"])
                                    yield json.dumps(answer | {"id": dict(self.sent).get("id")})

                        terms = argparse.Namespace(account=1, pair="BTC-USD", price=100, edge=5, quantity=1)
                        asyncio.run(Maker(terms).trade(Venue()))
                        """)
                .directory(ROOT.resolve("examples").toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(python.inputReader().lines())
                .containsExactly("cancel_on_disconnect", "error", "cancel_on_disconnect", "reply", "quotes");
        assertThat(python.waitFor()).isZero();
    }

    @Test
    void aNewcomerReachesTheFirstTradeThatTheManualShows(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException, InterruptedException {
        follow("first-trade.md", folder, "venue");
    }

    private static void follow(String page, Path folder, String clusterName) throws IOException, InterruptedException {
        Files.writeString(
                folder.resolve("kestrel"),
                "#!/bin/sh\nexec '%s/bin/java' --enable-native-access=ALL-UNNAMED --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -cp '%s' kestrel.cli.Main \"$@\"\n"
                        .formatted(System.getProperty("java.home"), System.getProperty("java.class.path")));
        Files.setPosixFilePermissions(folder.resolve("kestrel"), PosixFilePermissions.fromString("rwx------"));
        Process script = new ProcessBuilder("bash", "-e", "-c", "PATH=$PWD:$PATH\n" + blocks(page, "sh"))
                .directory(folder.toFile())
                .redirectOutput(folder.resolve("out").toFile())
                .redirectError(folder.resolve("err").toFile())
                .start();
        try {
            assertThat(script.waitFor(5, TimeUnit.MINUTES) && script.exitValue() == 0)
                    .as(Files.readString(folder.resolve("err")))
                    .isTrue();
        } finally {
            script.descendants().forEach(ProcessHandle::destroyForcibly);
            script.destroyForcibly();
            if (ClusterFolder.exists(folder.resolve(clusterName))) {
                ClusterFolder cluster = ClusterFolder.open(folder.resolve(clusterName));
                new LocalProcesses(cluster).kill(cluster.names());
            }
        }
        List<String> shown = blocks(page, "json").lines().toList();
        assertThat(shown).isNotEmpty();
        Jsons.assertAll(
                Files.readAllLines(folder.resolve("out")).stream()
                        .filter(line -> line.startsWith("{"))
                        .map(Jsons::parse)
                        .toList(),
                shown.toArray(String[]::new));
    }

    private static String blocks(String page, String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(ROOT.resolve("docs").resolve(page)))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
    }
}
