package kestrel.system.apis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import kestrel.cluster.Credential;

/** A private stream that reads on and answers no ping, as one does whose own bytes no longer arrive. */
final class UnansweringSocket implements AutoCloseable {
    private static final int WHOLE_TEXT = 0x81;
    private static final int CLOSE = 0x88;
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;

    private final Socket socket;
    private final InputStream in;

    UnansweringSocket(TestVenue venue, Credential key) throws IOException {
        this(venue, key, "accounts=none");
        readThrough("\"ready\"");
    }

    /** It only asks for the upgrade. */
    UnansweringSocket(TestVenue venue, Credential key, String query) throws IOException {
        socket = new Socket(venue.httpAddress(0).host(), venue.httpAddress(0).port());
        in = new BufferedInputStream(socket.getInputStream());
        String upgrade =
                "GET /v1/stream?" + query + " HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
                        + "Sec-WebSocket-Key: a\r\nSec-WebSocket-Version: 13\r\n"
                        + "Authorization: Bearer " + key.id() + ":" + key.secret() + "\r\n\r\n";
        socket.getOutputStream().write(upgrade.getBytes(ISO_8859_1));
    }

    /** Its mask is zero, which changes nothing. */
    void send(String json) throws IOException {
        byte[] text = Jsons.quote(json).getBytes(ISO_8859_1);
        ByteBuffer frame = ByteBuffer.allocate(Long.BYTES + text.length).put((byte) WHOLE_TEXT);
        frame.put((byte) (MASKED | Math.min(text.length, TWO_BYTE_LENGTH)));
        if (text.length >= TWO_BYTE_LENGTH) {
            frame.putShort((short) text.length);
        }
        frame.putInt(0).put(text);
        socket.getOutputStream().write(frame.array(), 0, frame.position());
    }

    /** Sends a close frame, and ends its output without waiting for the answer. */
    void hangUp() throws IOException {
        sendClose();
        socket.shutdownOutput();
    }

    /** Sends a close frame, and closes the socket once the gateway's host has all of it. Any answer then draws a reset. */
    void leave() throws IOException, InterruptedException {
        sendClose();
        TestVenue.await(this::isAllDelivered);
        close();
    }

    private void sendClose() throws IOException {
        socket.getOutputStream().write(new byte[] {(byte) CLOSE, (byte) MASKED, 0, 0, 0, 0});
    }

    /** Linux lists each socket's two addresses, its state, and then the bytes that have not been acknowledged. */
    private boolean isAllDelivered() {
        Pattern drained =
                Pattern.compile(":%04X \\w+:%04X \\w+ 0+:".formatted(socket.getLocalPort(), socket.getPort()));
        try {
            Path withIpv6 = Path.of("/proc/net/tcp6");
            String sockets = Files.readString(Path.of("/proc/net/tcp"))
                    + (Files.exists(withIpv6) ? Files.readString(withIpv6) : "");
            return drained.matcher(sockets).find();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The bytes as they come, frames' headers included. */
    String readThrough(String end) throws IOException {
        StringBuilder read = new StringBuilder();
        while (read.indexOf(end, read.length() - end.length()) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException(read.toString());
            }
            read.append((char) next);
        }
        return read.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
