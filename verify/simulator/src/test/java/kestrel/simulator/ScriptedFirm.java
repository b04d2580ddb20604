package kestrel.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import kestrel.protocol.TextIds;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** A FIX client that does only what a test says. The world runs while it waits. Messages have | between their fields. */
final class ScriptedFirm {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final int WRITE_BYTES = 1000;

    private record Sent(String fields, String time) {}

    final Host host;
    long nextOut = 1;
    long lastIn;
    Duration clockError = Duration.ZERO;
    String credential = "|553=" + Blueprint.KEY + "|554=" + Blueprint.SECRET;

    private final World world;
    private final String firm;
    private final String target;
    private final TreeMap<Long, Sent> sent = new TreeMap<>();
    private @Nullable Platform platform;
    private @Nullable Line line;

    ScriptedFirm(World world, String firm, String target) {
        this(world, firm, target, "firm-" + firm);
    }

    private ScriptedFirm(World world, String firm, String target, String hostName) {
        this.world = world;
        this.firm = firm;
        this.target = target;
        host = world.host(hostName);
        var _ = host.<Agent>start(started -> {
            platform = started;
            return _ -> Agent.IDLE;
        });
    }

    /** Another engine for the same session. */
    ScriptedFirm standby() {
        return new ScriptedFirm(world, firm, target, host.name() + "-standby");
    }

    /** What funds calls its session, and which places its session store. */
    long sessionName() {
        return TextIds.hash(firm + '\1' + target);
    }

    /** Leaves the last connection as it is, and does not wait for the answer. {@code more} starts with | unless it is empty. */
    ScriptedFirm dial(int gateway, String more) {
        Line next = new Line();
        line = next;
        host.post(() ->
                requireNonNull(platform).network().connect(new Address("gateway-" + gateway, FixGateway.PORT), next));
        assertThat(world.runUntil(() -> next.link != null, PATIENCE))
                .as("connected")
                .isTrue();
        if (more.contains("|141=Y")) {
            nextOut = 1;
            lastIn = 0;
            sent.clear();
        }
        return send("35=A|98=0|108=3000" + credential + more);
    }

    ScriptedFirm logOn(int gateway, String more) {
        dial(gateway, more).expect("35=A");
        return this;
    }

    boolean logsOnIfThereIsRoom(String more) {
        Map<Integer, String> answer = dial(0, more).next();
        assertThat(answer).matches(each -> has(each, "35=A") || has(each, "35=5|58=at_capacity*"));
        return has(answer, "35=A");
    }

    void hangUp() {
        Connection link = link();
        host.post(link::close);
        world.runFor(Duration.ofMillis(10));
    }

    void logOut() {
        send("35=5").expect("35=5");
        hangUp();
    }

    void pauseReading(boolean paused) {
        Connection link = link();
        host.post(() -> link.pauseReading(paused));
    }

    ScriptedFirm send(String fields) {
        write(nextOut, fields);
        return note(fields);
    }

    /** Uses up a number, as for a message that is made while the link is down. */
    ScriptedFirm note(String fields) {
        sent.put(nextOut++, new Sent(fields, time(Duration.ZERO)));
        return this;
    }

    String time(Duration fromNow) {
        return FixEngine.TIME.format(Instant.EPOCH
                .plus(world.trueWallMicros(), ChronoUnit.MICROS)
                .plus(clockError)
                .plus(fromNow));
    }

    /** Empty once the connection has closed. */
    Map<Integer, String> next() {
        Line current = requireNonNull(line);
        assertThat(world.runUntil(() -> current.closed || !current.inbox.isEmpty(), PATIENCE))
                .as("a message came")
                .isTrue();
        Map<Integer, String> message = current.inbox.isEmpty() ? Map.of() : current.inbox.remove();
        lastIn = Math.max(lastIn, Long.parseLong(message.getOrDefault(34, "0")));
        return message;
    }

    /** Drops what has come so far, and returns the last of it. */
    Map<Integer, String> skipToLast() {
        Map<Integer, String> last = next();
        while (!requireNonNull(line).inbox.isEmpty()) {
            last = next();
        }
        return last;
    }

    /** The next message must have these fields. */
    Map<Integer, String> expect(String fields) {
        Map<Integer, String> message = next();
        assertThat(has(message, fields))
                .as("%s in %s", fields, new TreeMap<>(message))
                .isTrue();
        return message;
    }

    /** Serves TestRequests and ResendRequests as an engine would, and returns the application's messages up to a sync. */
    List<Map<Integer, String>> sync() {
        List<Map<Integer, String>> messages = new ArrayList<>();
        String id = "sync" + nextOut;
        send("35=1|112=" + id);
        for (Map<Integer, String> message = next(); !has(message, "35=0|112=" + id); message = next()) {
            switch (requireNonNull(message.get(35), "the connection has closed")) {
                case "1" -> send("35=0|112=" + message.get(112));
                case "2" -> {
                    resend(Long.parseLong(requireNonNull(message.get(7))));
                    id = "sync" + nextOut;
                    send("35=1|112=" + id);
                }
                case "0", "4" -> {}
                default -> messages.add(message);
            }
        }
        return messages;
    }

    /** As {@link #sync}, with the answers that need a further call to funds, and so may follow a sync. */
    List<Map<Integer, String>> settle() {
        List<Map<Integer, String>> messages = new ArrayList<>(sync());
        world.runFor(Duration.ofMillis(50));
        messages.addAll(sync());
        return messages;
    }

    /** These, in this order, are all that the application is owed. */
    void expectOnly(String... fields) {
        List<Map<Integer, String>> messages = settle();
        assertThat(messages).hasSize(fields.length);
        for (int i = 0; i < fields.length; i++) {
            assertThat(has(messages.get(i), fields[i]))
                    .as("%s in %s", fields[i], messages)
                    .isTrue();
        }
    }

    void resend(long first) {
        sent.tailMap(first).forEach((seq, old) -> {
            boolean isSessions = old.fields.matches("35=[01245A](\\|.*)?");
            String fields = isSessions ? "35=4|123=Y|36=" + (seq + 1) : old.fields;
            write(seq, fields.replaceFirst("\\|", "|43=Y|122=" + old.time + "|"));
        });
    }

    /** A value that ends in * gives the start, and an empty one stands for no such field. */
    static boolean has(Map<Integer, String> message, String fields) {
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            String value = message.getOrDefault(Integer.valueOf(parts[0]), "");
            if (!(parts[1].endsWith("*") ? value.startsWith(parts[1].replace("*", "")) : value.equals(parts[1]))) {
                return false;
            }
        }
        return true;
    }

    private Connection link() {
        return requireNonNull(requireNonNull(line).link);
    }

    void write(long seq, String fields) {
        byte[] bytes = FixEngine.frame(fields, firm, target, seq, time(Duration.ZERO), 0);
        Connection link = link();
        host.post(() -> {
            for (int at = 0; at < bytes.length; at += WRITE_BYTES) {
                link.send(bytes, at, Math.min(WRITE_BYTES, bytes.length - at));
            }
        });
    }

    private static final class Line implements Connection.Listener {
        final ArrayDeque<Map<Integer, String>> inbox = new ArrayDeque<>();

        @Nullable
        Connection link;

        boolean closed;

        @Override
        public void onOpen(Connection connection) {
            connection.limitFrames(FixGateway.MAX_CHUNK_BYTES);
            link = connection;
        }

        /** The gateway writes whole messages. */
        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            Map<Integer, String> message = new HashMap<>();
            for (String field : new String(bytes, offset, length - 1, ISO_8859_1).split("\1", -1)) {
                String[] parts = field.split("=", 2);
                message.put(Integer.valueOf(parts[0]), parts[1]);
                if (parts[0].equals("10")) {
                    inbox.add(message);
                    message = new HashMap<>();
                }
            }
        }

        @Override
        public void onClose(String cause) {
            closed = true;
        }
    }
}
