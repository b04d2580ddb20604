package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import kestrel.cluster.ClusterFolder;
import kestrel.protocol.Side;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** A stock QuickFIX/J initiator, with text for its ClOrdIDs. */
final class FixMaker extends ApplicationAdapter implements MarketMaker, AutoCloseable {
    private static final SessionID SESSION = QuickFix.TRADING;
    private static final long LARGEST_EXACT_IN_JSON = (1L << 53) - 1;

    /** FIX brings no transfers, so its owner enters those. */
    private final OwnBooks books = new OwnBooks();

    private final long account;
    private final SocketInitiator initiator;
    private final CompletableFuture<String> end = new CompletableFuture<>();
    private final List<String> problems = new CopyOnWriteArrayList<>();
    private final Semaphore synced = new Semaphore(0);

    FixMaker(ClusterFolder folder, long account) throws IOException, ConfigError {
        this.account = account;
        SessionSettings settings = QuickFix.settings(folder, folder.trader(), "LogonTag2=9002=" + account + "\n");
        initiator = new SocketInitiator(
                this, new MemoryStoreFactory(), settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
    }

    @Override
    public void start() {
        Session.lookupSession(SESSION).logon();
    }

    @Override
    public void stop() {
        Session.lookupSession(SESSION).logout();
    }

    @Override
    public void quote(long id, Side side, String price) {
        QuickFix.send(
                SESSION,
                "35=D|11=quote-" + id + "|1=" + account + "|55=" + PAIR + "|54=" + (side == Side.BUY ? 1 : 2)
                        + "|40=2|38=" + QUANTITY + "|44=" + price);
    }

    @Override
    public OwnBooks books() {
        return books;
    }

    @Override
    public void catchUp() throws InterruptedException {
        QuickFix.sync(SESSION, synced);
        assertThat(problems).isEmpty();
    }

    @Override
    public String awaitEnd() {
        return end.join();
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        if (QuickFix.field(message, 35).equals("3")) {
            problems.add("the initiator rejected a message: " + message);
        }
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        if (QuickFix.field(message, 112).equals("sync")) {
            synced.release();
        } else if (session.equals(SESSION)
                && QuickFix.field(message, 35).equals("5")
                && QuickFix.field(message, 58).startsWith("history_ended")) {
            end.complete(QuickFix.field(message, 58));
        }
    }

    @Override
    public void fromApp(Message message, SessionID session) throws FieldNotFound {
        if (!session.equals(SESSION)) {
            return;
        }
        switch (QuickFix.field(message, 150)) {
            case "F" -> books.fill(traded(message));
            case "H" -> books.reverse(traded(message));
            case "0" -> {
                if (Long.parseLong(message.getString(37)) > LARGEST_EXACT_IN_JSON) {
                    problems.add("JSON.parse would round the OrderID of " + message);
                }
            }
            default -> {}
        }
    }

    private static OwnBooks.Traded traded(Message report) throws FieldNotFound {
        long timeMicros = report.getUtcTimeStamp(60).toInstant(ZoneOffset.UTC).toEpochMilli() * 1000;
        return new OwnBooks.Traded(
                Long.parseLong(report.getString(527)),
                timeMicros,
                report.getChar(54) == '1',
                report.getDecimal(31),
                report.getDecimal(32),
                report.getOptionalDecimal(12).orElse(BigDecimal.ZERO));
    }
}
