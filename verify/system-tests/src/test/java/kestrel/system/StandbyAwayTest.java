package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.cli.Invocation;
import kestrel.cli.Main;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.cluster.JavaCommand;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import org.junit.jupiter.api.Test;

/** What the live site does while its standby or the witness is away. */
class StandbyAwayTest extends StandbyFixture {
    @Test
    void aStandbyThatWasDetachedWhileAwayCannotBePromoted() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--partitions=2")) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                TestCluster.await(() -> first.succeed("status").contains("are not confirmed"));
                first.succeed("standby detach");
                first.succeed("withdraw", "--batch=out", "--file=" + money());
                assertThat(first.succeed("operations")).contains("detach the standby");
                first.succeed("down");

                second.succeed("up");
                assertThat(second.run("standby promote", "--force").err()).contains("it is detached");
                first.succeed("up");
                awaitReady(second);
            }
        }
    }

    @Test
    void theLedgerShowsAWithdrawalOnlyOnceNoPromotionCanLoseIt() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                withdrawUnconfirmed(first, "pending");

                for (Invocation read : List.of(first.run("ledger"), first.run("statement", "--account=1"))) {
                    assertThat(read.out()).doesNotContain("withdrawal");
                    assertThat(read.err()).contains("the standby has not confirmed");
                }
                assertThat(get(first, "ledger")).startsWith("503");
                first.succeed("trades");
                first.succeed("audit");

                second.succeed("up");
                first.succeed("deposit", "--batch=later", "--file=" + money());
                assertThat(get(first, "ledger")).startsWith("200").contains("pending");

                second.succeed("down");
                withdrawUnconfirmed(first, "detached");
                first.succeed("standby detach");
                assertThat(first.succeed("ledger")).contains("pending", "detached");
            }
        }
    }

    @Test
    void aPairCanBeOpenedAgainAfterAVenueHaltWhileTheStandbyIsAway() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
            }
            String open = "pair state BTC-USD open";
            first.succeed("venue halt");
            String halted = first.succeed("pair list");
            killOnceAPairChanges(first, open);
            first.succeed("venue halt");

            assertThat(first.run(open).err())
                    .contains("run it again to do it anew")
                    .as("an action with no answer may be on its way")
                    .doesNotContain("Nothing was done");
            assertThat(first.succeed("pair list")).isEqualTo(halted);

            killOnceAPairChanges(first, open);
        }
    }

    /** The command would otherwise wait a minute for the standby. */
    private static void killOnceAPairChanges(TestCluster site, String command) throws IOException {
        String before = site.succeed("pair list");
        List<String> line = new ArrayList<>(JavaCommand.of(List.of(), Optional.empty(), Main.class.getName()));
        line.addAll(List.of(command.split(" ", -1)));
        line.add("--dir=" + site.folder.path());
        Process process = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            TestCluster.await(() -> !site.succeed("pair list").equals(before));
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private static void withdrawUnconfirmed(TestCluster site, String reference) {
        TestCluster.awaitSettled(site.folder.path());
        String before = site.succeed("balances");
        TransferBatch batch = new TransferBatch(reference, List.of(new Call.Transfers.Row(1, 0, -1)));
        ClientOptions options = site.folder
                .clientOptions(site.folder.operator(), 0)
                .accounts(Accounts.none())
                .callTimeout(Duration.ofSeconds(1));
        try (BlockingClient client = BlockingClient.connect(options, Duration.ofMinutes(1), _ -> {})) {
            TestCluster.await(() -> {
                assertThatThrownBy(() -> client.transfer(batch, _ -> {})).isInstanceOf(ClientException.class);
                return !site.succeed("balances").equals(before);
            });
        }
    }

    @Test
    void commandsThatWouldDoHarmAreRefusedBeforeTheyChangeAnything() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                Files.move(files.resolve(witness), files.resolve("away"));
                TestCluster.await(() -> second.handle.sites().orElseThrow().members().stream()
                        .noneMatch(member -> member.witnessTrouble().isEmpty()));
                TestCluster.await(() -> {
                    Invocation asked = second.run("ready-to-stop funds-0", "--timeout=1");
                    assertThat(asked.err()).contains("in vain");
                    return asked.err().contains("cannot read the witness");
                });
                Files.move(files.resolve("away"), files.resolve(witness));

                first.succeed("key issue next --access=operate --accounts=all");
                first.succeed(
                        "key revoke operator", "--key=" + first.folder.path().resolve("credentials/keys/next.toml"));
                assertThat(first.run("standby detach").err()).contains("nothing was done");

                second.handle
                        .processes()
                        .kill(second.folder.members(Role.GATEWAY).stream()
                                .map(ProcessSpec::name)
                                .toList());
                TestCluster.await(() -> first.succeed("standby status").contains("none of its gateways runs"));
            }
        }
    }
}
