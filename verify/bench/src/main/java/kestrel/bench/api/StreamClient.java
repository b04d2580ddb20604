package kestrel.bench.api;

import java.util.concurrent.CompletableFuture;
import kestrel.protocol.Request;

/** What the clients of HTTP and WebSocket share: results come over the private stream. */
abstract class StreamClient implements ApiClient, PrivateStream.Owner {
    final ClientContext clientContext;
    final JsonCodec codec;
    final OpenRequests requests;
    final PrivateStream stream;

    StreamClient(ApiEndpoints endpoints, ClientContext clientContext) {
        this.clientContext = clientContext;
        codec = new JsonCodec(endpoints);
        requests = new OpenRequests(clientContext.listener(), this::onAnswered);
        stream = new PrivateStream(endpoints, clientContext, codec, this);
    }

    abstract void onOffered(OpenRequests.Open request);

    abstract void onAnswered(OpenRequests.Open request);

    @Override
    public boolean offer(Request request, long tag) {
        OpenRequests.Open added = requests.add(request, tag);
        if (added != null) {
            onOffered(added);
        }
        return added != null;
    }

    @Override
    public CompletableFuture<?> whenReady() {
        return stream.whenReady;
    }

    @Override
    public CompletableFuture<?> sync() {
        return stream.call("\"op\":\"sync\"");
    }

    @Override
    public boolean awaitsResults() {
        return !requests.isEmpty();
    }

    @Override
    public boolean isWaiting() {
        return !stream.isReady() || awaitsResults();
    }

    @Override
    public long reconnects() {
        return stream.reconnects();
    }

    @Override
    public long longestOutageNanos() {
        return stream.longestOutageNanos();
    }

    @Override
    public String describe() {
        return stream.describe();
    }

    @Override
    public void endSession() {
        stream.stop();
    }
}
