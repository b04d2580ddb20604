package kestrel.system.apis;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.platform.Address;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** QuickFIX/J, set up from the manual's own text. */
final class QuickFix {
    static final SessionID TRADING = new SessionID("FIX.4.4", "FIRM", "KESTREL");
    static final SessionID COPY = new SessionID("FIX.4.4", "FIRM", "KESTREL-COPY");

    private QuickFix() {}

    /** The manual's block of code that starts with this text. */
    static String fromManual(String start) throws IOException {
        String manual = Files.readString(Path.of("../../docs/fix.md"));
        int at = manual.indexOf("\n" + start) + 1;
        return manual.substring(at, manual.indexOf("```\n", at));
    }

    /** For a trading session and a drop copy, each with the further settings. */
    static SessionSettings settings(ClusterFolder folder, Credential key, String more) throws IOException, ConfigError {
        String session = fromManual("[SESSION]").replace("KEY_ID", key.id()).replace("SECRET", key.secret()) + more;
        for (int gateway = 0; gateway < 2; gateway++) {
            Address address = requireNonNull(
                    folder.member("gateway-" + gateway).endpoints().fix());
            session = session.replace("FIX_PORT_OF_GATEWAY_" + gateway, "" + address.port());
        }
        String both = session + session.replace("=KESTREL", "=KESTREL-COPY");
        return new SessionSettings(new ByteArrayInputStream(both.getBytes(StandardCharsets.UTF_8)));
    }

    /** Waits for all that precedes the answer to a TestRequest. The application releases {@code synced} at that answer. */
    static void sync(SessionID session, Semaphore synced) throws InterruptedException {
        synced.drainPermits();
        // A TestRequest that falls into a gap is not resent.
        do {
            TestVenue.await(() -> Session.lookupSession(session).isLoggedOn());
            send(session, "35=1|112=sync");
        } while (!synced.tryAcquire(5, TimeUnit.SECONDS));
    }

    static void send(SessionID session, String fields) {
        Message message = new Message();
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            int tag = Integer.parseInt(parts[0]);
            (tag == 35 ? message.getHeader() : message).setString(tag, parts[1]);
        }
        if ("DFGq".contains(field(message, 35))) {
            message.setString(60, FixPeer.time(Duration.ZERO));
        }
        Session.lookupSession(session).send(message);
    }

    static String field(Message message, int tag) {
        return message.getHeader()
                .getOptionalString(tag)
                .or(() -> message.getOptionalString(tag))
                .orElse("");
    }

    /** The engine checks each message against its dictionary, and passes on none that fails. */
    static SocketInitiator connect(ClusterFolder folder, Credential key, BlockingQueue<Message> heard)
            throws Exception {
        SessionSettings settings = settings(folder, key, "");
        ApplicationAdapter firm = new ApplicationAdapter() {
            @Override
            public void fromApp(Message message, SessionID session) {
                if (session.equals(TRADING)) {
                    heard.add(message);
                }
            }
        };
        SocketInitiator initiator = new SocketInitiator(
                firm, new MemoryStoreFactory(), settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
        TestVenue.await(() -> Session.lookupSession(TRADING).isLoggedOn());
        return initiator;
    }

    /** Passes over messages until one has these fields. */
    static Message expect(BlockingQueue<Message> heard, String fields) throws InterruptedException {
        List<String[]> wanted = List.of(fields.split("\\|")).stream()
                .map(each -> each.split("=", 2))
                .toList();
        while (true) {
            Message message = heard.take();
            if (wanted.stream()
                    .allMatch(each -> field(message, Integer.parseInt(each[0])).equals(each[1]))) {
                return message;
            }
        }
    }
}
