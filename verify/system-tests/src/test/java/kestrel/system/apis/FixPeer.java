package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import javax.net.SocketFactory;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.platform.Address;
import kestrel.platform.Tls;

/** A FIX client with no engine, so that a test controls every byte. Messages are written with | between fields. */
public final class FixPeer implements AutoCloseable {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    public long nextOut = 1;
    long lastIn;
    private final ClusterFolder folder;
    private final Credential key;
    private final String firm;
    private final String target;
    private Socket socket = new Socket();
    private InputStream in = InputStream.nullInputStream();

    public FixPeer(ClusterFolder folder, Credential key, String firm, String target) {
        this.folder = folder;
        this.key = key;
        this.firm = firm;
        this.target = target;
    }

    static String time(Duration fromNow) {
        return time(Instant.now().plus(fromNow));
    }

    static String time(Instant instant) {
        return TIME.format(instant);
    }

    static String frame(String body) {
        String head = "8=FIX.4.4|9=" + body.length() + "|" + body;
        return head + "10=%03d|".formatted(head.replace('|', '\u0001').chars().sum() % 256);
    }

    /** Drops the last connection, if any, without a Logout. */
    FixPeer connect(int gateway) throws IOException {
        close();
        Address address =
                requireNonNull(folder.member("gateway-" + gateway).endpoints().fix());
        Tls tls = folder.spec().tls();
        SocketFactory sockets = tls == null
                ? SocketFactory.getDefault()
                : WebClient.trusting(tls).getSocketFactory();
        socket = sockets.createSocket(address.host(), address.port());
        socket.setSoTimeout((int) TestVenue.PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream());
        return this;
    }

    /** Returns the answer. {@code more} starts with | unless it is empty. */
    Map<Integer, String> tryLogOn(int gateway, String more) throws IOException {
        String credential = key.id().isEmpty() ? "" : "|553=" + key.id() + "|554=" + key.secret();
        connect(gateway).send("35=A|98=0" + (more.contains("|108=") ? "" : "|108=300") + credential + more);
        return next();
    }

    public FixPeer logOn(int gateway, String more) throws IOException {
        assertThat(tryLogOn(gateway, more)).containsEntry(35, "A");
        return this;
    }

    public FixPeer send(String fields) throws IOException {
        return sendAs(nextOut++, fields);
    }

    FixPeer sendAs(long seq, String fields) throws IOException {
        return write(message(seq, fields));
    }

    FixPeer resend(long seq, Duration age, String fields) throws IOException {
        return sendAs(seq, fields.replaceFirst("\\|", "|43=Y|122=" + time(age.negated()) + "|"));
    }

    /** A request gets the TransactTime that it must have, unless it has one. */
    String message(long seq, String fields) {
        boolean untimed = fields.matches("(?s)35=[DFGq]\\|.*") && !fields.contains("|60=");
        String timed = untimed ? fields.replaceFirst("\\|11=", "|60=" + time(Duration.ZERO) + "|11=") : fields;
        return frame(withHeader(seq, timed));
    }

    String withHeader(long seq, String fields) {
        String header = "|49=" + firm + "|56=" + target + "|34=" + seq + "|52=" + time(Duration.ZERO) + "|";
        return (fields + "|").replaceFirst("\\|", header);
    }

    FixPeer write(String text) throws IOException {
        socket.getOutputStream().write(text.replace('|', '\u0001').getBytes(StandardCharsets.ISO_8859_1));
        return this;
    }

    /** Empty once the connection has closed. */
    Map<Integer, String> next() throws IOException {
        Map<Integer, String> message = new LinkedHashMap<>();
        StringBuilder field = new StringBuilder();
        while (!message.containsKey(10)) {
            int next = read();
            if (next < 0) {
                return Map.of();
            } else if (next != 1) {
                field.append((char) next);
            } else {
                int equals = field.indexOf("=");
                message.put(Integer.parseInt(field, 0, equals, 10), field.substring(equals + 1));
                field.setLength(0);
            }
        }
        lastIn = Math.max(lastIn, Long.parseLong(message.getOrDefault(34, "0")));
        return message;
    }

    /** The next message must have these fields. A value that ends in * gives the start. */
    public Map<Integer, String> expect(String fields) throws IOException {
        Map<Integer, String> message = next();
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            var value = assertThat(message.getOrDefault(Integer.valueOf(parts[0]), ""))
                    .as("%s in %s", field, message);
            if (parts[1].endsWith("*")) {
                value.startsWith(parts[1].substring(0, parts[1].length() - 1));
            } else {
                value.isEqualTo(parts[1]);
            }
        }
        return message;
    }

    /** Nothing more is owed for what the venue has accepted. */
    void expectNothing() throws IOException {
        send("35=1|112=sync").expect("35=0|112=sync");
    }

    void expectLogout(String text) throws IOException {
        expect("35=5|58=" + text);
        assertThat(next()).isEmpty();
    }

    void logOut() throws IOException {
        send("35=5").expectLogout("");
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private int read() throws IOException {
        try {
            return in.read();
        } catch (SocketException _) {
            return -1;
        }
    }
}
