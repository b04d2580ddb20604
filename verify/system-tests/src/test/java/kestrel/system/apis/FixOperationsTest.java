package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static kestrel.system.apis.QuickFix.COPY;
import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.field;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.platform.Address;
import kestrel.protocol.Key;
import kestrel.protocol.operate.SetFees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** What operators do reaches a stock initiator, over TLS and with dictionary validation on. */
@Timeout(600)
class FixOperationsTest extends ApplicationAdapter {
    private static final String BID = "35=D|55=BTC-USD|54=1|40=2|44=10|38=2|11=";

    @TempDir
    Path files = Path.of("");

    private final Map<SessionID, BlockingQueue<Message>> heard =
            Map.of(TRADING, new LinkedBlockingQueue<>(), COPY, new LinkedBlockingQueue<>());
    private Path dir = Path.of("");

    @Test
    void aFirmHearsOfHaltsReversalsAndTheEndOfItsHistory() throws Exception {
        Credential key;
        Credential seller;
        String lostFill;
        try (TestVenue venue = new TestVenue(true)) {
            dir = venue.folder().path();
            key = venue.issue(Key.Access.TRADE, venue.newAccount());
            seller = venue.issue(Key.Access.TRADE, venue.newAccount());
            aClientWithoutTlsIsNoted(venue.folder());
            SocketInitiator initiator = start(key, "");
            try (FixPeer bob = new FixPeer(venue.folder(), seller, "BOB", "KESTREL");
                    FixPeer sibling = new FixPeer(venue.folder(), key, "SIBLING", "KESTREL")) {
                both("35=A");
                run("backup --to " + files.resolve("backup"));
                bob.logOn(0, "");
                sibling.logOn(1, "").logOut();
                QuickFix.send(TRADING, BID + "first");
                assertThat(Long.parseLong(field(both("150=0"), 37))).isLessThan(1L << 53);
                bob.send("35=D|55=BTC-USD|54=2|40=2|44=10|38=1|11=1").expect("150=0");
                bob.expect("150=F");
                lostFill = field(both("150=F|60=" + timeOfFirstTrade()), 17);
                bob.logOut();

                run("reverse --pair BTC-USD --trade 1");
                both("150=H|11=first|19=" + lostFill + "|31=10|32=1|14=1|151=1|58=reversed");
                bob.logOn(1, "").expect("150=H|11=1|39=2|12=0.1|58=reversed");
                sibling.logOn(0, "").expectNothing();
                run("pair state BTC-USD halted");
                both("35=f|55=BTC-USD|326=2");
                run("pair state BTC-USD open");
                both("35=f|326=3");
                venue.operator().operate(new SetFees(0, 1, 2));
                both("35=f|58=fees state=open maker_fee_bps=1 taker_fee_bps=2");
            } finally {
                initiator.stop(true);
            }
        }
        dir = files.resolve("restored");
        run("restore --no-archive --keep-keys " + key.id() + "," + seller.id() + " --from " + files.resolve("backup"));
        run("up");
        try {
            run("venue open");
            afterTheRestore(key, seller, lostFill);
        } finally {
            run("down");
        }
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        if ("A35".contains(field(message, 35))) {
            fromApp(message, session);
        }
    }

    /** A Reject here means that a message of the venue's does not fit the dictionary. */
    @Override
    public void toAdmin(Message message, SessionID session) {
        if (field(message, 35).equals("3")) {
            fromApp(message, session);
        }
    }

    @Override
    public void fromApp(Message message, SessionID session) {
        requireNonNull(heard.get(session)).add(message);
    }

    private void afterTheRestore(Credential key, Credential seller, String lostFill) throws Exception {
        SocketInitiator initiator = start(key, "");
        try {
            assertThat(field(both("35=5"), 58)).startsWith("history_ended: history 0 is over");
        } finally {
            initiator.stop(true);
        }
        assertThat(run("orders").lines()).hasSize(1);

        initiator = start(key, "ResetOnLogon=Y\n");
        // Bob's session began after the backup.
        try (FixPeer bob = new FixPeer(ClusterFolder.open(dir), seller, "BOB", "KESTREL")) {
            both("35=A|34=1");
            both("35=B|148=history_ended");
            bob.nextOut = 9;
            assertThat(bob.tryLogOn(0, "").get(58)).startsWith("history_ended");
            bob.nextOut = 1;
            bob.logOn(0, "").expect("35=B|148=history");
            QuickFix.send(TRADING, BID + "first");
            both("150=0");
            bob.send("35=D|55=BTC-USD|54=2|40=2|44=10|38=1|11=1");
            assertThat(field(both("150=F|527=1"), 17)).matches("\\d{15}\\." + lostFill);
        } finally {
            initiator.stop(true);
        }
    }

    private static void aClientWithoutTlsIsNoted(ClusterFolder folder) throws Exception {
        Address fix = requireNonNull(folder.member("gateway-0").endpoints().fix());
        try (Socket plain = new Socket(fix.host(), fix.port())) {
            plain.getOutputStream().write("8=FIX.4.4 554=secret".getBytes(StandardCharsets.US_ASCII));
            while (!Files.readString(folder.outputFile("gateway-0"))
                    .matches("(?s).*TLS handshake failed on the fix port with [^\n]*: the client does not use TLS.*")) {
                Thread.sleep(10);
            }
        }
    }

    private SocketInitiator start(Credential key, String more) throws Exception {
        Path trusted = files.resolve("kestrel.p12");
        Files.deleteIfExists(trusted);
        Files.copy(
                dir.resolve("credentials/authority.pem"),
                files.resolve("authority.pem"),
                StandardCopyOption.REPLACE_EXISTING);
        String keytool = System.getProperty("java.home") + "/bin/"
                + QuickFix.fromManual("keytool").strip();
        assertThat(new ProcessBuilder(keytool.split(" ", -1))
                        .directory(files.toFile())
                        .start()
                        .waitFor())
                .isZero();
        String tls = QuickFix.fromManual("SocketUseSSL").replace("kestrel.p12", trusted.toString());
        SessionSettings settings =
                QuickFix.settings(ClusterFolder.open(dir), key, tls + more + "FileStorePath=" + files + "\n");
        heard.values().forEach(BlockingQueue::clear);
        SocketInitiator initiator = new SocketInitiator(
                this,
                new FileStoreFactory(settings),
                settings,
                new SLF4JLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        return initiator;
    }

    /** The next message of each session must have these fields. */
    private Message both(String fields) throws InterruptedException {
        Message message = new Message();
        for (SessionID session : List.of(COPY, TRADING)) {
            message = requireNonNull(requireNonNull(heard.get(session)).poll(1, TimeUnit.MINUTES), fields);
            assertThat(message.toString().split("\u0001", -1)).contains(fields.split("\\|", -1));
        }
        return message;
    }

    private String timeOfFirstTrade() {
        List<String> rows = run("trades").lines().toList();
        int column = List.of(rows.getFirst().split(",", -1)).indexOf("time_us");
        return FixPeer.time(Instant.EPOCH.plus(Long.parseLong(rows.get(1).split(",", -1)[column]), ChronoUnit.MICROS));
    }

    private String run(String command) {
        return Invocation.ofLine(command + " --dir " + dir).output();
    }
}
