package kestrel.bench.fleet;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import kestrel.cluster.CommandException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * An authenticated TCP connection between the machines of a distributed benchmark. It carries the director's commands
 * and their answers, or a stream of records to a checker. Both ends prove the cluster's secret. It is not encrypted,
 * since it carries only a test cluster's made-up orders.
 */
final class Line implements AutoCloseable {
    private static final int VERSION = 3;
    private static final int GREETING_MILLIS = 10_000;
    private static final int GREETING_BYTES = 256;
    private static final int MAX_FRAME_BYTES = 1 << 30;
    private static final Command[] COMMANDS = Command.values();

    @FunctionalInterface
    interface Handler {
        void answer(Command command, Decoder question, Encoder answer);
    }

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    private Line(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(GREETING_MILLIS);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Takes over the socket, and closes it unless the other end speaks this version and knows the secret. */
    static Line greet(Socket socket, String secret, boolean listens) throws IOException {
        try {
            Line line = new Line(socket);
            String mine = UUID.randomUUID().toString();
            line.send(new Encoder().varint(VERSION).text(mine));
            Decoder greeting = line.receive(GREETING_BYTES);
            if (greeting.varint() != VERSION) {
                throw new IOException("it runs another version");
            }
            String theirs = greeting.text();
            line.send(new Encoder().blob(proof(secret, listens, theirs + mine)));
            if (!MessageDigest.isEqual(line.receive(GREETING_BYTES).blob(), proof(secret, !listens, mine + theirs))) {
                throw new IOException("it does not know this cluster's secret");
            }
            return line;
        } catch (IOException | MalformedException e) {
            socket.close();
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Zero waits for ever. */
    void patience(Duration silence) throws IOException {
        socket.setSoTimeout((int) silence.toMillis());
    }

    String peer() {
        return socket.getInetAddress().getHostAddress();
    }

    String ownHost() {
        return socket.getLocalAddress().getHostAddress();
    }

    InputStream input() {
        return in;
    }

    OutputStream output() {
        return out;
    }

    synchronized Decoder ask(Member.Job job, Command command, Consumer<Encoder> question) {
        Encoder frame = new Encoder().code(command);
        question.accept(frame);
        try {
            send(frame);
            Decoder answer = receive(MAX_FRAME_BYTES);
            if (!answer.flag()) {
                throw new CommandException("the " + job + " on " + peer() + " failed: " + answer.text());
            }
            return answer;
        } catch (IOException e) {
            throw new CommandException("lost the " + job + " on " + peer() + ": " + e, e);
        }
    }

    /** Returns when told to leave. A handler's failure is passed to the director. */
    void serve(Handler handler) throws IOException {
        Encoder answer = new Encoder();
        for (Command command = null; command != Command.LEAVE; ) {
            Decoder question = receive(MAX_FRAME_BYTES);
            command = question.code(COMMANDS);
            answer.clear().flag(true);
            try {
                if (command != Command.LEAVE) {
                    handler.answer(command, question, answer);
                }
            } catch (RuntimeException e) {
                answer.clear().flag(false).text(Objects.requireNonNullElse(e.getMessage(), e.toString()));
            }
            send(answer);
        }
    }

    void send(Encoder frame) throws IOException {
        out.writeInt(frame.size());
        out.write(frame.array(), 0, frame.size());
        out.flush();
    }

    Decoder receiveShort() throws IOException {
        return receive(GREETING_BYTES);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Decoder receive(int maxBytes) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > maxBytes) {
            throw new IOException("it does not speak the generators' protocol");
        }
        byte[] frame = new byte[length];
        in.readFully(frame);
        return Decoder.of(frame);
    }

    private static byte[] proof(String secret, boolean listens, String nonces) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
            return mac.doFinal(("bench " + listens + nonces).getBytes(StandardCharsets.UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
