package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.log.Segments;
import kestrel.platform.Address;
import kestrel.system.apis.FixPeer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What any release has stored, as {@link ReleaseSample} wrote it, opens whole and trades on. */
@Timeout(600)
class ReleasedFoldersTest {
    /** The sample's account with a timer of an hour. */
    private static final long TIMED = 22;

    /** But for those of an added partition's members, which the log keeps. */
    private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:(?!32[1-7]\\d\\d)\\d+");

    private static final List<String> MONEY = List.of("trades", "balances", "orders");

    /** The first sample has no backup, sessions or controls. */
    private static final String FOLDER_ONLY = "0.1.0.zip";

    /** Written by {@code keep-partitions-sample}. Opening one gives it an order log. */
    private static final String PARTITIONS = "-partitions.zip";

    private static final int ORDER_LOG_PORTS = 6;

    private static final String BEYOND_COLLAR = "999998," + ReleaseSample.COLLARED + ",buy,limit,ioc,200,1";

    @TempDir
    Path work = Path.of("");

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(ReleaseSample.FOLDER)) {
            return files.filter(file -> file.toString().endsWith(".zip")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void opensWhole(Path release) throws IOException, InterruptedException {
        unpack(release);
        Path cluster = work.resolve("cluster");
        takeFreePorts(cluster);
        try {
            succeed("up", cluster);
            try (Stream<Path> files = Files.list(work)) {
                List<String> listings = files.map(file -> file.getFileName().toString())
                        .filter(name -> name.endsWith(ReleaseSample.EXPECTED))
                        .map(name -> name.replace(ReleaseSample.EXPECTED, ""))
                        .toList();
                assertThat(listings).containsAll(MONEY);
                assertListings(listings, cluster);
            }

            Path order = Files.writeString(work.resolve("order.csv"), """
                    time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id
                    0,2,new,999999,BTC-USD,sell,limit,ioc,1,0.01,
                    """);
            long before = succeed("trades", cluster).lines().count();
            succeed("send --file=" + order, cluster);
            assertThat(succeed("trades", cluster).lines().count()).isEqualTo(before + 1);
            if (!release.endsWith(FOLDER_ONLY)) {
                assertThat(succeed("deposit --batch=first --file=" + work.resolve(ReleaseSample.DEPOSITS), cluster))
                        .contains("an earlier run had decided 90");
                if (release.toString().endsWith(PARTITIONS)) {
                    findSessionsInEveryPartition(ClusterFolder.open(cluster));
                } else {
                    resumeSessions(ClusterFolder.open(cluster));
                }
            }
            if (Files.exists(ClusterFolder.open(cluster).keyFile(ReleaseSample.BANK))) {
                assertThat(ReleaseSample.wire(ClusterFolder.open(cluster))).contains("\"repeated\":true");
                Files.writeString(
                        order, Files.readString(order).replace("999999,BTC-USD,sell,limit,ioc,1,0.01", BEYOND_COLLAR));
                succeed("send --file=" + order, cluster);
                assertThat(succeed("history --account=2 --order=999998", cluster))
                        .contains("price_collar");
            }
            if (hasMakersRecords()) {
                endAuctions(cluster);
            }
            // What the release stored also goes on under the latest rules.
            succeed("upgrade finalize", cluster);
            before = succeed("trades", cluster).lines().count();
            Files.writeString(order, OrderFile.COLUMNS + "\n0,2,new,999997,BTC-USD,sell,limit,ioc,1,0.01,\n");
            succeed("send --file=" + order, cluster);
            assertThat(succeed("trades", cluster).lines().count()).isEqualTo(before + 1);
            succeed("audit", cluster);
        } finally {
            succeed("down", cluster);
        }
    }

    /** From 0.7.0 on. Its orders also have public ids. */
    private boolean hasMakersRecords() {
        return Files.exists(work.resolve("fees list" + ReleaseSample.EXPECTED));
    }

    /** The quote's bid fills, its protection pulls its other levels, and the stop sells to the next bid. */
    private static void endAuctions(Path cluster) {
        for (String pair : List.of(ReleaseSample.AUCTIONED + 1, ReleaseSample.AUCTIONED + 2)) {
            succeed("pair state " + pair + " open", cluster);
            TestCluster.await(() -> !succeed("orders", cluster).contains(pair));
            assertThat(succeed("trades", cluster))
                    .containsPattern(pair + ",2,.*,99,2,")
                    .containsPattern(pair + ",3,.*,90,1,");
        }
    }

    static List<Path> releasesWithBackups() throws IOException {
        return releases().stream()
                .filter(release -> !release.endsWith(FOLDER_ONLY))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("releasesWithBackups")
    void aBackupRestores(Path release) throws IOException {
        unpack(release);
        Path restored = work.resolve("restored");
        succeed("restore --from=" + work.resolve("backup"), restored);
        takeFreePorts(restored);
        Path file = restored.resolve("cluster.toml");
        Files.writeString(file, Files.readString(file).replace("resume_grace_ms = 0", "resume_grace_ms = 3600000"));
        try {
            succeed("up", restored);
            assertListings(List.of("trades"), restored);
            assertThat(succeed("orders", restored).lines()).hasSize(1);
            TestCluster.awaitSettled(restored);
            assertRows("balances", unlocked(expected("balances")), restored);
            succeed("audit", restored);
        } finally {
            succeed("down", restored);
        }
        String events = shardLogs(restored);
        for (String order : expected("orders").stream().skip(1).toList()) {
            String[] columns = order.split(",", -1);
            boolean isLevel = columns[2].startsWith(ReleaseSample.QUOTED)
                    || (columns[0].equals(ReleaseSample.QUOTER) && columns[2].startsWith(ReleaseSample.AUCTIONED));
            String cancelled = isLevel
                    ? "account=%s .* ended=[^]]*#%s %s \\d+@%s cancelled"
                            .formatted(columns[0], columns[1], columns[3], columns[4])
                    : "done account=%s id=%s cancelled".formatted(columns[0], columns[1]);
            assertThat(Pattern.compile(cancelled).matcher(events).find())
                    .as(cancelled)
                    .isTrue();
        }
    }

    /** The archive's backup is from before nearly all trades, so they come from the archived log. */
    @ParameterizedTest
    @ValueSource(strings = {"0.6.0-SNAPSHOT.zip", "0.6.0.zip"})
    void anArchiveRestores(String release) throws IOException {
        unpack(ReleaseSample.FOLDER.resolve(release));
        Path restored = work.resolve("restored");
        succeed("restore --from=" + work.resolve("cluster/archive"), restored);
        takeFreePorts(restored);
        try {
            succeed("up", restored);
            assertListings(List.of("trades"), restored);
            TestCluster.awaitSettled(restored);
            assertRows("balances", unlocked(expected("balances")), restored);
            succeed("audit", restored);
        } finally {
            succeed("down", restored);
        }
    }

    /** Nothing has been trimmed from them within the grace. */
    private static String shardLogs(Path cluster) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.resolve("data"))) {
            return files.filter(file -> file.toString().matches(".*/log/shard-\\d+/\\d+\\.segment"))
                    .filter(file -> file.toFile().length() > Segments.HEADER_BYTES)
                    .map(file -> Invocation.ofLine("inspect " + file).output())
                    .collect(Collectors.joining());
        }
    }

    /** What the balances are once a restore has cancelled the orders. */
    private static List<String> unlocked(List<String> balances) {
        Pattern amounts = Pattern.compile("^(\\d+,[^,]+),([^,]+),[^,]+,[^,]+");
        return balances.stream()
                .map(row -> amounts.matcher(row).replaceFirst("$1,$2,$2,0"))
                .toList();
    }

    private List<String> expected(String listing) throws IOException {
        return Files.readAllLines(work.resolve(listing + ReleaseSample.EXPECTED));
    }

    private void assertListings(List<String> listings, Path cluster) throws IOException {
        for (String listing : listings) {
            assertRows(listing, expected(listing), cluster);
        }
    }

    private static void assertRows(String listing, List<String> then, Path cluster) {
        List<String> now = succeed(listing, cluster).lines().toList();
        assertThat(now).as(listing).hasSameSizeAs(then);
        for (int row = 0; row < then.size(); row++) {
            // A later release may add columns, at the end.
            assertThat(now.get(row) + ",").as(listing).startsWith(then.get(row) + ",");
        }
    }

    /** The FIX session resends its old report, and the checkpoint leads on to the one fill made since. */
    private void resumeSessions(ClusterFolder folder) throws IOException {
        try (FixPeer peer = ReleaseSample.fixPeer(folder)) {
            peer.nextOut = 3;
            peer.logOn(0, "|789=2").expect("34=2|43=Y|150=0|11=" + ReleaseSample.BID);
            Map<Integer, String> fill;
            do {
                fill = peer.expect("43=Y|150=F" + (hasMakersRecords() ? "" : "|198="));
            } while (!fill.containsKey(636));
        }
        List<Report> reports = new CopyOnWriteArrayList<>();
        ClientOptions options = ReleaseSample.watcher(folder)
                .resume(Checkpoint.fromBytes(Files.readAllBytes(work.resolve("checkpoint"))));
        try (BlockingClient client =
                BlockingClient.connect(options, Duration.ofMinutes(1), report -> reports.add(report.copy()))) {
            client.sync();
            assertThat(client.cancelAfter(TIMED, 0, Duration.ofHours(1)))
                    .as("the timer that send left runs on")
                    .isTrue();
        }
        assertThat(reports).map(report -> report.event).containsExactly(Event.FILL);
    }

    private static void findSessionsInEveryPartition(ClusterFolder folder) throws IOException {
        Credential key = Credential.readPrivate(folder.keyFile("bidder"));
        for (int session = 0; session < 6; session++) {
            try (FixPeer peer = new FixPeer(folder, key, "FIRM-" + session, "KESTREL")) {
                peer.nextOut = 3;
                peer.logOn(0, "|789=2").expect("34=2|43=Y|150=0|11=bid-" + session);
            }
        }
    }

    private void unpack(Path release) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(release);
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.skip(1).toList()) {
                Path copy = Files.copy(file, work.resolve(file.toString().substring(1)));
                Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
            }
        }
    }

    /** A new cluster of a larger shape lists enough addresses. An order log takes those below the first. */
    private void takeFreePorts(Path cluster) throws IOException {
        Path fresh = work.resolve("fresh");
        succeed("init --test --partitions=4 --shards=2 --matching=2 --gateways=1", fresh);
        Iterator<String> free = ADDRESS.matcher(Files.readString(fresh.resolve("cluster.toml")))
                .results()
                .map(MatchResult::group)
                .sorted(Comparator.comparingInt(
                        address -> Address.parse(address).port()))
                .skip(ORDER_LOG_PORTS)
                .iterator();
        Path file = cluster.resolve("cluster.toml");
        Files.writeString(file, ADDRESS.matcher(Files.readString(file)).replaceAll(_ -> free.next()));
    }

    private static String succeed(String line, Path cluster) {
        return Invocation.ofLine(line + " --dir=" + cluster).output();
    }
}
