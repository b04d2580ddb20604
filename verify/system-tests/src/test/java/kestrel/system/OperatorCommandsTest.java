package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.input.OrderFile;
import kestrel.cli.operate.PendingAction;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.Clients;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Credential;
import kestrel.cluster.Layout;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.operate.BreakerChange;
import kestrel.protocol.operate.ChangeGuards;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.runtime.LoopThread;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operators' commands against one cluster with two funds partitions, whose processes are threads of this JVM. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperatorCommandsTest {
    private final List<LoopThread> nodes = new ArrayList<>();
    private Path scratch;
    private ClusterFolder folder;

    @BeforeAll
    void start(@TempDir Path path) {
        scratch = path;
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.spares = 0;
        plan.tuning = plan.tuning
                .with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20)
                .with(Setting.SEGMENT_BYTES, 512)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 500)
                .with(Setting.RESUME_GRACE_MS, 600_000)
                .with(Setting.FAILURE_TIMEOUT_MS, 2_000);
        folder = ClusterFolder.create(path.resolve("cluster"), plan, ListingFiles.read(null, null, 2, 2));
        for (String name : folder.names()) {
            nodes.add(LoopThread.start(name, FailureNotes.keptFor(folder, name), loop -> folder.newNode(name, loop)));
        }
        Clients.run(folder, folder.operator(), _ -> {});
    }

    @AfterAll
    void auditAndStop() {
        try {
            succeed("audit");
        } finally {
            nodes.forEach(LoopThread::close);
        }
    }

    @Test
    void aCommandThatGotNoAnswerActsOnceWhenItIsRunAgain() throws Exception {
        Path file = pendingFileOf("account freeze 9001");
        // As that command leaves things if it is killed once funds has decided.
        PendingAction unanswered = new PendingAction(new SetFrozen(9001, true));
        unanswered.save(file);
        Clients.run(folder, folder.operator(), client -> client.operate(unanswered.id(), unanswered.operation()));
        succeed("account unfreeze 9001");

        Invocation again = Invocation.ofLine("account freeze --dir=" + folder.path() + " 9001");

        assertThat(again.err()).contains("an earlier run that got no answer had done this");
        Clients.run(
                folder,
                folder.operator(),
                client -> assertThat(client.venue().frozen()).doesNotContain(9001L));
        assertThat(file.getParent()).isEmptyDirectory();
    }

    @Test
    void aRerunOfCancelOrdersCancelsWhatTheKeyHasPlacedSince() throws Exception {
        succeed("key issue bot --access=trade --accounts=9003");
        succeed("deposit --batch=bot --file=" + file("account,asset,amount\n9003,USD,100\n"));
        new PendingAction(new Remark("cancel the 0 open orders of key bot"))
                .save(pendingFileOf("key cancel-orders bot"));
        succeed("send --key=" + folder.keyFile("bot") + " --file="
                + file(OrderFile.COLUMNS + "\n0,9003,new,1,BTC-USD,buy,limit,gtc,1,1,\n"));

        assertThat(succeed("key cancel-orders bot")).contains("cancel the 1 open orders of key bot");
    }

    @Test
    void aRerunOfKeyIssueFailsIfTheSecretIsInAnotherFile() throws Exception {
        String issue = "key issue acme --access=read --accounts=1 --out=";
        Path first = scratch.resolve("first.toml");
        Path file = pendingFileOf(issue + first);
        // The file's name comes from the command, and the action in it may be any that is not decided yet.
        Key key = new Key("acme2", Key.hash(Credential.readPrivate(first).secret()), Key.Access.READ, 1, 1);
        new PendingAction(new IssueKey(key)).save(file);

        assertThat(fail(issue + scratch.resolve("second.toml"))).contains("its secret is not in");
    }

    @Test
    void aRerunSaysDoneUnlessAnotherReferenceOrAPauseHasFollowed() throws Exception {
        succeed("pair add CALM --base=ETH --quote=USD --tick-size=1 --lot-size=1");
        succeed("pair protect CALM --breaker-bps=100 --breaker-window-ms=1000 --breaker-pause-ms=600000");
        int pair = Clients.with(
                folder,
                folder.operator(),
                client -> Arguments.pair(client.venue().listing(), "CALM").id());

        String refer = "pair protect CALM --reference-price=100";
        leaveUnanswered(refer, new SetReference(pair, 100));
        assertThat(succeed(refer)).startsWith("done");
        leaveUnanswered(refer, new SetReference(pair, 100));
        succeed("pair protect CALM --reference-price=120");
        assertThat(fail(refer)).contains("has been changed since");

        String open = "pair state CALM open";
        leaveUnanswered(open, new SetPairState(pair, PairState.OPEN));
        assertThat(succeed(open)).startsWith("done");
        leaveUnanswered(open, new SetPairState(pair, PairState.OPEN));
        succeed("deposit --batch=calm --file=" + file("account,asset,amount\n9010,USD,200\n9012,ETH,1\n"));
        send("0,9010,new,1,CALM,buy,limit,gtc,200,1,\n0,9012,new,1,CALM,sell,limit,gtc,200,1,\n");
        assertThat(fail(open)).contains("has been changed since");
    }

    @Test
    void aRerunJudgesAPairByItsLatestListing() throws Exception {
        String add = "pair add ANEW --base=ETH --quote=USD --tick-size=1 --lot-size=1";
        succeed(add);
        String halt = "pair state ANEW halted";
        leaveUnanswered(halt, new SetPairState(pair("ANEW").id(), PairState.HALTED));
        succeed("pair relist ANEW --tick-size=2");
        assertThat(succeed(halt)).startsWith("done");

        leaveUnanswered(halt, new SetPairState(pair("ANEW").id(), PairState.HALTED));
        String free = "pair fees ANEW --maker-fee-bps=0 --taker-fee-bps=0";
        leaveUnanswered(free, new SetFees(pair("ANEW").id(), 0, 0));
        String protect = "pair protect ANEW --max-quantity=8";
        leaveUnanswered(protect, new ChangeGuards(pair("ANEW").id(), null, null, 8L, BreakerChange.NONE));
        succeed("pair relist ANEW --lot-size=2");
        succeed("pair state ANEW open");
        succeed("pair fees ANEW --maker-fee-bps=9 --taker-fee-bps=9");
        assertThat(fail(halt)).contains("has been changed since");
        assertThat(fail(free)).contains("has been changed since");
        assertThat(succeed(protect)).startsWith("done");

        leaveUnanswered(protect, new ChangeGuards(pair("ANEW").id(), null, null, 4L, BreakerChange.NONE));
        succeed("pair relist ANEW --lot-size=3");
        assertThat(fail(protect)).as("8 has been rounded down to 6").contains("has been changed since");

        String delist = "pair delist ANEW";
        Path pending = pendingFileOf(delist);
        succeed(add);
        leaveUnanswered(pending, new DelistPair(pair("ANEW").id()));
        succeed(add);
        assertThat(fail(delist)).contains("has been changed since");
    }

    @Test
    void aRerunOfAListingSaysDoneOnlyWhileThePairHasThoseTerms() throws Exception {
        String add = "pair add TERMS --base=ETH --quote=USD --tick-size=1 --lot-size=1";
        Path adding = pendingFileOf(add);
        Pair first = pair("TERMS");
        String relist = "pair relist TERMS --tick-size=2";
        Path relisting = pendingFileOf(relist);

        for (boolean isUndone : List.of(false, true)) {
            succeed("pair delist TERMS");
            leaveUnanswered(adding, new ListPair(first));
            if (!isUndone) {
                assertThat(succeed(add)).startsWith("done");
            }
            leaveUnanswered(relisting, new RelistPair(pair("TERMS").id(), first.lotUnits(), 2 * first.tickLotUnits()));
            if (!isUndone) {
                assertThat(succeed(relist)).startsWith("done");
            }
        }
        succeed("pair relist TERMS --tick-size=5");

        assertThat(fail(add)).contains("has been changed since");
        assertThat(fail(relist)).contains("has been changed since");
    }

    @Test
    void unansweredCommandsThatAreRepeatedInTheirOrderActOnce() throws Exception {
        succeed("pair add TWICE --base=ETH --quote=USD --tick-size=1 --lot-size=1");
        int pair = pair("TWICE").id();
        for (PairState first : List.of(PairState.POST_ONLY, PairState.HALTED)) {
            String earlier = "pair state TWICE " + (first == PairState.HALTED ? "halted" : "post-only");
            String later = "pair state TWICE cancel-only";
            leaveUnanswered(earlier, new SetPairState(pair, first));
            leaveUnanswered(later, new SetPairState(pair, PairState.CANCEL_ONLY));

            assertThat(fail(earlier)).contains("Nothing was done now");
            assertThat(succeed(later)).startsWith("done");
            assertThat(pair("TWICE").state()).isEqualTo(PairState.CANCEL_ONLY);
        }

        leaveUnanswered("account freeze 9005", new SetFrozen(9005, true));
        leaveUnanswered("account unfreeze 9005", new SetFrozen(9005, false));
        assertThat(fail("account freeze 9005")).contains("Nothing was done now");
        assertThat(succeed("account unfreeze 9005")).startsWith("done");
    }

    @Test
    void aPairCanBeHaltedAgainWhileItsOpeningIsUnanswered() throws Exception {
        succeed("pair add AGAIN --base=ETH --quote=USD --tick-size=1 --lot-size=1");
        int pair = pair("AGAIN").id();
        leaveUnanswered("pair state AGAIN halted", new SetPairState(pair, PairState.HALTED));
        leaveUnanswered("pair state AGAIN open", new SetPairState(pair, PairState.OPEN));

        assertThat(fail("pair state AGAIN halted")).contains("run it again to do it anew");
        succeed("pair state AGAIN halted");

        assertThat(fail("pair state AGAIN open")).contains("has been changed since");
        assertThat(pair("AGAIN").state()).isEqualTo(PairState.HALTED);
    }

    private Pair pair(String name) {
        return Clients.with(
                folder,
                folder.operator(),
                client -> Arguments.pair(client.venue().listing(), name));
    }

    @Test
    void aRerunOfKeyIssueFailsIfTheKeyHasBeenRevoked() throws Exception {
        Key key = new Key("brief2", Key.hash("secret"), Key.Access.READ, 1, 1);

        String issue = "key issue brief --access=read --accounts=1";
        leaveUnanswered(issue, new IssueKey(key));
        succeed("key revoke brief2");

        assertThat(fail(issue)).contains("has been changed since");
    }

    @Test
    void keyIssueThatWasKilledAsItSavedItsSecretStartsAgain() throws Exception {
        String issue = "key issue early --access=read --accounts=1";
        Path secret = folder.keyFile("early");
        Files.createDirectories(secret.getParent());
        Files.writeString(secret, "another's file");
        Path pending = pendingFileOf(() -> fail(issue));
        assertThat(secret).hasContent("another's file");
        new PendingAction(new IssueKey(new Key("early", Key.hash("lost"), Key.Access.READ, 1, 1))).save(pending);
        Files.writeString(secret, "");

        succeed(issue);

        succeed("balances --key=" + secret);
    }

    /** As a command leaves things if it is killed once funds has decided. */
    private void leaveUnanswered(String command, Operation decided) throws Exception {
        leaveUnanswered(pendingFileOf(command), decided);
    }

    private void leaveUnanswered(Path pendingFile, Operation decided) {
        PendingAction unanswered = new PendingAction(decided);
        unanswered.save(pendingFile);
        Clients.run(folder, folder.operator(), client -> client.operate(unanswered.id(), decided));
    }

    private Path pendingFileOf(String command) throws IOException, InterruptedException {
        return pendingFileOf(() -> succeed(command));
    }

    /** Runs a command, and returns the file in which it kept its action meanwhile. */
    private Path pendingFileOf(Runnable command) throws IOException, InterruptedException {
        Path pending = Files.createDirectories(folder.path().resolve("pending"));
        try (WatchService watcher = pending.getFileSystem().newWatchService()) {
            pending.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
            command.run();
            return pending.resolve((Path) watcher.take().pollEvents().getFirst().context());
        }
    }

    @Test
    void cancellingAKeysOrdersIsRecordedAndAMisspeltKeyIsAnError() {
        succeed("key issue old_desk --access=trade --accounts=9002");
        succeed("key revoke old_desk");

        assertThat(succeed("key cancel-orders old_desk")).contains("cancel the 0 open orders of key old_desk");
        assertThat(fail("key cancel-orders old_dsek")).contains("there is no key named old_dsek");
    }

    @Test
    void aKeyWorksWithinItsLimitsUntilItIsRevoked() throws Exception {
        String said = succeed("key issue desk --access=read --accounts=100-101 --rate=50");
        Path file = folder.path().resolve("credentials/keys/desk.toml");
        Credential desk = Credential.readPrivate(file);
        succeed("deposit --batch=keys --file=" + file("account,asset,amount\n100,USD,1\n102,USD,2\n"));

        assertThat(succeed("balances --key=" + file)).contains("100,USD,1").doesNotContain("102,", "\n0,");
        assertThat(fail("account freeze 100 --key=" + file)).contains("forbidden");
        assertThat(fail("key issue desk --access=read --accounts=1")).contains("issued before");
        assertThat(fail("key issue odd --access=read --accounts=9-1")).contains("first account");
        assertThat(file.resolveSibling("odd.toml")).doesNotExist();
        assertThat(fail("key revoke operator")).contains("no key revokes itself");

        CompletableFuture<ClientException> ended = new CompletableFuture<>();
        try (BlockingClient _ =
                BlockingClient.connect(folder.clientOptions(desk, 1), Duration.ofMinutes(1), new ReportListener() {
                    @Override
                    public void onReport(Report report) {}

                    @Override
                    public void onFailure(ClientException failure) {
                        ended.complete(failure);
                    }
                })) {
            succeed("key revoke desk");
            assertThat(ended.get(1, TimeUnit.MINUTES).code()).isEqualTo("bad_key");
        }
        assertThat(succeed("key list")).contains("desk,revoked,read,100,101,50,100000");
        assertThat(succeed("operations")).contains(",operator,revoke_key,\"revoke key desk\"");
        assertThat(said + inspect("funds-0/log/funds-0", ".segment"))
                .contains("id=desk")
                .doesNotContain(desk.secret(), Key.hash(desk.secret()));
        for (Path stored : files(folder.path().resolve("data"), ".segment")) {
            assertThat(readUnlessGone(stored)).doesNotContain(desk.secret());
        }
        // What was trimmed meanwhile is here.
        for (Path stored : files(folder.archiveDir(), ".segment")) {
            assertThat(readUnlessGone(stored)).doesNotContain(desk.secret());
        }
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertThat(fail("balances --key=" + file)).contains("open to other users");
    }

    @Test
    void aNewPairTradesAndItsTradeIsTracedAndReversed() throws IOException {
        succeed("asset add GOLD --decimals=2");
        assertThat(fail("pair add G --base=GOLD --quote=USD --tick-size=1 --lot-size=0.001"))
                .contains("2 decimals");
        succeed("pair add GOLD-USD --base=gold --quote=USD --tick-size=0.5 --lot-size=1");
        assertThat(fail("pair fees GOLD-USD --maker-fee-bps=0 --taker-fee-bps=5"))
                .contains("would overcharge");
        succeed("pair fees GOLD-USD --maker-fee-bps=0 --taker-fee-bps=100");
        succeed("pair protect GOLD-USD --collar-bps=900 --min-value=2.5");
        succeed("pair protect GOLD-USD --max-quantity=10");
        assertThat(fail("pair protect GOLD-USD --max-quantity=0.5")).contains("multiple of the lot size");
        assertThat(succeed("pair list")).contains(",900,2.5,10,0,0,0,\n");
        assertThat(succeed("pair list")).contains("GOLD-USD,GOLD,USD,0.5,1,0,100,1000,open,");
        succeed("deposit --batch=gold --file=" + file("account,asset,amount\n2,GOLD,100\n4,USD,1000\n"));
        send(
                "0,2,new,7,GOLD-USD,sell,limit,gtc,10.5,10,\n0,4,new,1,GOLD-USD,buy,limit,ioc,11,4,\n0,2,cancel,8,GOLD-USD,,,,,,7\n");
        succeed("reverse --pair=GOLD-USD --trade=1");

        assertThat(fail("reverse --pair=GOLD-USD --trade=1")).contains("already been reversed");
        assertThat(fail("reverse --pair=GOLD-USD --trade=2")).contains("no trade 2");
        assertThat(succeed("balances")).contains("\n2,GOLD,100,100,0,", "\n4,USD,1000,1000,0,", "\n0,GOLD,0,0,0,");
        assertThat(rows(succeed("history --account=2 --order=7")))
                .startsWith(
                        "new,,GOLD-USD,1,7,sell,gtc,10.5,10,,,2,GOLD,10,,,,,,,,,,,,,,,",
                        "resting,,GOLD-USD,1,7,sell,,10.5,10,,,2,,,,,,,,,,,,,,,,,",
                        "fill,reversed,GOLD-USD,2,7,sell,,10.5,4,1,maker,2,,,0,,false,,,,,,,,,,,,")
                .contains(
                        "posting,trade,GOLD-USD,,,,,,,1,,0,GOLD,0.04,0,,false,,,,,,,,,,,,",
                        "cancel,,GOLD-USD,3,8,,,,,,,2,,,,,,,,,,,,,,,,,",
                        "done,cancelled,GOLD-USD,3,7,,,,,,,2,GOLD,6,,,,,,,,,,,,,,,",
                        "done,applied,GOLD-USD,3,8,,,,,,,2,,,,,,,,,,,,,,,,,")
                .endsWith("posting,reverse_trade,GOLD-USD,,,,,,,1,,2,GOLD,4,0,,false,,,,,,,,,,,,")
                .hasSize(16);
        assertThat(fail("history --account=2 --order=99")).contains("no order 99");

        String statement = succeed("statement --account=4");
        assertThat(rows(statement))
                .containsExactly(
                        "deposit,USD,1000,1000,,,,,,,,,gold,operator,",
                        "trade,USD,-42,958,GOLD-USD,1,1,buy,10.5,4,,0,,,false",
                        "trade,GOLD,3.96,3.96,GOLD-USD,1,1,buy,10.5,4,0.04,0,,,false",
                        "reverse_trade,USD,42,1000,GOLD-USD,1,,,,,,0,,operator,false",
                        "reverse_trade,GOLD,-3.96,0,GOLD-USD,1,,,,,,0,,operator,false",
                        "closing,USD,,1000,,,,,,,,,,,",
                        "closing,GOLD,,0,,,,,,,,,,,");
        List<String> times = statement
                .lines()
                .map(line -> line.substring(0, line.indexOf(',')))
                .toList();
        String period = " --from=" + times.get(2) + " --to=" + times.get(4);
        assertThat(rows(succeed("statement --account=4" + period)))
                .startsWith("opening,USD,,1000,,,,,,,,,,,")
                .endsWith("closing,USD,,958,,,,,,,,,,,", "closing,GOLD,,3.96,,,,,,,,,,,")
                .hasSize(5);
        assertThat(succeed("ledger" + period))
                .hasLineCount(6)
                .containsPattern(",trade,0,GOLD,0.04,GOLD-USD,1,0,,,false,trade-0-\\d+-1,\n");
        assertThat(succeed("ledger")).containsPattern(",reverse_trade,4,USD,42,.*,reversal-0-\\d+-1,\n");
        assertThat(fail("statement --account=4 --from=01/02/2026")).contains("2026-03-01");
        assertThat(inspect("settlement-0/log/settlement", ".segment") + inspect("../archive/ledger", ".segment"))
                .contains("ReverseTrade[");
    }

    @Test
    void haltsAndFreezesHoldInEveryPartitionOnceTheCommandReturns() throws IOException {
        succeed("deposit --batch=halts --file=" + file("account,asset,amount\n11,USD,100\n12,USD,100\n"));
        String orders = "0,11,new,%1$d,ETH-USD,buy,limit,gtc,1,1,\n0,12,new,%1$d,ETH-USD,buy,limit,gtc,1,1,\n";
        succeed("pair state ETH-USD cancel-only");
        assertThat(send(orders.formatted(1)))
                .contains("11,1,rejected,pair_cancel_only", "12,1,rejected,pair_cancel_only");
        succeed("pair state eth-usd open");
        assertThat(send(orders.formatted(2))).contains("11,2,resting", "12,2,resting");
        succeed("account freeze 11");

        assertThat(send(orders.formatted(3))).contains("11,3,rejected,account_frozen", "12,3,resting");
        assertThat(succeed("account frozen")).isEqualTo("account\n11\n");
        assertThat(succeed("orders")).contains("\n12,2,").doesNotContain("\n11,");
        assertThat(succeed("history --account=11 --order=2")).contains(",remove,operator,", ",done,cancelled,");
        assertThat(fail("withdraw --batch=frozen --file=" + file("account,asset,amount\n11,USD,1\n")))
                .contains("account_frozen");
        succeed("account unfreeze 11");
        assertThat(send(orders.formatted(4))).contains("11,4,resting");
    }

    @Test
    void inspectNamesWhatItCannotRead() throws IOException {
        Path damaged = Files.createDirectories(scratch.resolve("funds-0")).resolve("copy.segment");
        byte[] bytes = Files.readAllBytes(
                files(folder.dataDir("funds-0").resolve("log"), ".segment").getFirst());
        bytes[100] ^= 1;
        Files.write(damaged, bytes);
        assertThat(Invocation.of("inspect", damaged.toString()).out())
                .contains("are not valid entries")
                .doesNotContain("entry ");
        Files.writeString(damaged, "text");
        assertThat(Invocation.of("inspect", damaged.toString()).err())
                .hasLineCount(1)
                .contains("not one of Kestrel's files");
    }

    private String inspect(String dataPath, String suffix) {
        StringBuilder text = new StringBuilder();
        for (Path file : files(folder.path().resolve("data").resolve(dataPath), suffix)) {
            text.append(Invocation.of("inspect", file.toString()).out());
        }
        return text.toString();
    }

    private static List<Path> files(Path under, String suffix) {
        return LiveFolders.tree(under)
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
    }

    private static String readUnlessGone(Path file) throws IOException {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    /** Without the header and the times. */
    private static List<String> rows(String csv) {
        return csv.lines()
                .skip(1)
                .map(line -> line.substring(line.indexOf(',') + 1))
                .toList();
    }

    private String send(String rows) throws IOException {
        Path reports = scratch.resolve("reports.csv");
        succeed("send --file=" + file(OrderFile.COLUMNS + "\n" + rows) + " --reports=" + reports);
        return Files.readString(reports);
    }

    private String succeed(String line) {
        return run(line).output();
    }

    private String fail(String line) {
        Invocation result = run(line);
        assertThat(result.code()).as(line).isEqualTo(1);
        assertThat(result.err()).doesNotContain("\tat ");
        return result.err();
    }

    private Invocation run(String line) {
        return Invocation.ofLine(line + " --dir=" + folder.path());
    }

    private Path file(String text) throws IOException {
        return Files.writeString(Files.createTempFile(scratch, "", ".csv"), text);
    }
}
