package kestrel.system.apis;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A WebSocket that comes back, at the next gateway, with the cursor of the last message that it handled. */
final class ResumingSocket {
    private final List<WebClient> gateways;
    private final String path;
    private final Consumer<JsonNode> messages;
    private WebClient.@Nullable Socket socket;
    private String cursor = "";
    private int attempts;

    /** The path ends where another parameter may follow. */
    ResumingSocket(List<WebClient> gateways, String path, Consumer<JsonNode> messages) {
        this.gateways = gateways;
        this.path = path;
        this.messages = messages;
    }

    String cursor() {
        return cursor;
    }

    /** Handles what has come, and connects if need be. */
    void poll() {
        if (socket == null) {
            connect();
            return;
        }
        boolean closed = socket.closeCode.isDone();
        while (socket.hasNext()) {
            JsonNode message = socket.nextNow();
            messages.accept(message);
            cursor = message.path("cursor").asString(cursor);
        }
        socket = closed ? null : socket;
    }

    /** Does nothing while it is not connected. */
    void send(String json) {
        poll();
        try {
            if (socket != null) {
                socket.send(json);
            }
        } catch (CompletionException _) {
            drop();
        }
    }

    /** Whatever has come and has not been handled is lost. */
    void drop() {
        if (socket != null) {
            socket.abort();
            socket = null;
        }
    }

    private void connect() {
        try {
            socket = gateways.get(attempts++ % gateways.size())
                    .open(path + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
        } catch (CompletionException _) {
            // That gateway is down. The next poll tries the other.
        }
    }
}
