package kestrel.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import kestrel.metrics.Monitor.Page;
import kestrel.runtime.Pem;
import org.jspecify.annotations.Nullable;

/** The connections of a metrics port. Each has a thread, makes one GET, and is closed. */
final class MetricsConnections {
    static final int MAX_OPEN = 16;
    private static final int MAX_HEAD_BYTES = 8192;
    private static final int SILENCE_MILLIS = 10_000;
    private static final Pattern REQUEST = Pattern.compile("([A-Z]+) (/[^ ?]*)\\S* HTTP/1\\.[01]\r?\n");

    private final Monitor monitor;
    private final Supplier<@Nullable String> identity;
    private final Deque<Socket> open = new ArrayDeque<>();
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("metrics-", 0).daemon().factory());
    private @Nullable SSLSocketFactory tls;
    private String presented = "";

    MetricsConnections(Monitor monitor, Supplier<@Nullable String> identity) {
        this.monitor = monitor;
        this.identity = identity;
    }

    /** The oldest connection makes room, so that idle ones cannot shut a health check out. */
    void admit(Socket socket) {
        open.removeIf(Socket::isClosed);
        if (open.size() >= MAX_OPEN) {
            try {
                open.remove().close();
            } catch (IOException _) {
                // Its thread ends at the latest when the peer has been silent for too long.
            }
        }
        open.add(socket);
        threads.execute(() -> serve(socket));
    }

    private void serve(Socket plain) {
        String pem = identity.get();
        try (plain;
                Socket socket = pem == null ? plain : tls(pem).createSocket(plain, null, true)) {
            socket.setSoTimeout(SILENCE_MILLIS);
            String head = readHead(new BufferedInputStream(socket.getInputStream(), 1024));
            write(answer(head), !head.startsWith("HEAD "), new BufferedOutputStream(socket.getOutputStream()));
        } catch (IOException _) {
            // The peer has gone, and nobody else needs to know.
        }
    }

    private Page answer(String head) throws IOException {
        Matcher request = REQUEST.matcher(head);
        if (head.length() >= MAX_HEAD_BYTES || !request.lookingAt()) {
            return Page.text(400, "this is not an HTTP/1 request of under " + MAX_HEAD_BYTES + " bytes");
        }
        return request.group(1).matches("GET|HEAD")
                ? monitor.get(request.group(2))
                : Page.text(405, "this port takes GET and HEAD");
    }

    private static String readHead(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        for (int lineEnds = 0, next; lineEnds < 2 && head.length() < MAX_HEAD_BYTES && (next = in.read()) >= 0; ) {
            head.append((char) next);
            lineEnds = next == '\n' ? lineEnds + 1 : next == '\r' ? lineEnds : 0;
        }
        return head.toString();
    }

    private static void write(Page page, boolean withBody, OutputStream out) throws IOException {
        byte[] body = page.body().getBytes(UTF_8);
        String head = "HTTP/1.1 " + page.status() + (page.status() == 200 ? " OK" : " Error")
                + "\r\nContent-Type: " + page.contentType()
                + "\r\nContent-Length: " + body.length
                + "\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n";
        out.write(head.getBytes(UTF_8));
        if (withBody) {
            out.write(body);
        }
        out.flush();
    }

    private synchronized SSLSocketFactory tls(String pem) throws IOException {
        if (tls == null || !pem.equals(presented)) {
            try {
                KeyStore store = KeyStore.getInstance("JKS");
                store.load(null, null);
                store.setKeyEntry("host", Pem.key(pem), new char[0], Pem.certificates(pem));
                KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
                keys.init(store, new char[0]);
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(keys.getKeyManagers(), new TrustManager[0], null);
                tls = context.getSocketFactory();
                presented = pem;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("cannot set up TLS for metrics: " + e.getMessage(), e);
            }
        }
        return tls;
    }
}
