package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import kestrel.cluster.Credential;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A client from a stock generator makes every call of {@code /openapi.json}, and must lose nothing of the real answers. */
@Tag("slow")
@Timeout(180)
class GeneratedClientTest {
    private static final long ACCOUNT = 1;
    private static final long OTHER = 2;
    private static final JsonNode QUERY =
            Jsons.parse(Jsons.quote("{'account':1,'client_order_id':1,'pair':'BTC-USD'}"));

    /** What moves between two readings of one thing. */
    private static final List<String> PASSING = List.of("as_of", "from_us", "cursor", "time_us");

    @AutoClose
    private final TestVenue venue = new TestVenue(false);

    @AutoClose
    private final WebClient web = venue.web(0, venue.folder().operator());

    private final JsonNode description = web.get("/openapi.json").body();
    private final Set<String> tried = new TreeSet<>();
    private long generation;

    @Test
    void everyCallIsMadeAndEveryAnswerIsReadWhole(@TempDir Path folder) throws Exception {
        Credential key = venue.folder().operator();
        Path generator = Path.of(System.getProperty("openapi.generator"));
        try (GeneratedClient client = new GeneratedClient(
                generator,
                description,
                folder,
                venue.folder().url(venue.httpAddress(0)),
                "Bearer " + key.id() + ":" + key.secret())) {
            venue.fund(ACCOUNT);
            venue.fund(OTHER);
            WebClient.Socket own = web.open("/v1/stream?accounts=" + ACCOUNT);
            requireWhole(client, own.next(), "/v1/stream");

            for (String path : List.of(
                    "orders",
                    "replaces",
                    "protects",
                    "quotes",
                    "mass-quotes",
                    "deposits",
                    "withdrawals",
                    "cancel-after",
                    "renew-timer",
                    "stop-timer")) {
                post(client, "/v1/" + path);
            }
            // So that every list has a row.
            web.post(
                            "/v1/orders",
                            "{'account':2,'client_order_id':1,'pair':'BTC-USD','side':'sell','price':'101','quantity':'2.5'}")
                    .is(200, "{}");
            TestVenue.await(() -> !web.get("/v1/orders/closed?account=" + ACCOUNT)
                            .body()
                            .path("orders")
                            .isEmpty()
                    && !web.get("/v1/trades?pair=BTC-USD").body().path("trades").isEmpty());
            for (String path : description.required("paths").propertyNames()) {
                JsonNode get = description.required("paths").required(path).path("get");
                if (get.path("responses").has("200")) {
                    read(client, path, get);
                }
            }
            for (String stream : List.of(
                    "/v1/market?pairs=BTC-USD",
                    "/v1/post-trade",
                    "/v1/tickers/stream",
                    "/v1/candles/stream?pairs=BTC-USD&interval=1d")) {
                requireWhole(client, web.open(stream).next(), stream.replaceAll("\\?.*", ""));
            }
            post(client, "/v1/cancels");
            post(client, "/v1/mass-cancels");
            for (JsonNode report : own.sync()) {
                requireNothingLost(report, client.reread(report, "Report"));
            }
        }
        assertThat(tried).containsExactlyInAnyOrderElementsOf(description.findValuesAsString("operationId"));
    }

    /** Sends the description's own example. A timer's generation is the one thing that a client must take from the last answer. */
    private void post(GeneratedClient client, String path) throws ReflectiveOperationException {
        JsonNode operation = description.required("paths").required(path).required("post");
        JsonNode example = operation
                .requiredAt("/requestBody/content/application~1json/example")
                .deepCopy();
        if (example.has("generation")) {
            ((ObjectNode) example).put("generation", generation);
        }
        JsonNode answer = client.call(idOf(operation), true, example);
        generation = answer.path("generation").asLong(generation);
        assertThat(answer.has("error")).as("%s: %s", path, answer).isFalse();
    }

    private void read(GeneratedClient client, String path, JsonNode operation) throws ReflectiveOperationException {
        ObjectNode query = (ObjectNode) Jsons.parse("{}");
        operation
                .required("parameters")
                .valueStream()
                .filter(parameter -> parameter.required("required").asBoolean())
                .map(parameter -> parameter.required("name").asString())
                .forEach(name -> query.set(name, QUERY.required(name)));
        String text = query.propertyStream()
                .map(field -> field.getKey() + "=" + field.getValue().asString())
                .collect(Collectors.joining("&"));
        JsonNode real = web.get(path + "?" + text).is(200, "{}");

        requireNothingLost(real, client.reread(real, schemaOf(operation, "200")));
        requireNothingLost(((ObjectNode) real).without(PASSING), client.call(idOf(operation), false, query));
    }

    private void requireWhole(GeneratedClient client, JsonNode message, String path)
            throws ReflectiveOperationException {
        JsonNode operation = description.required("paths").required(path).required("get");
        requireNothingLost(message, client.reread(message, schemaOf(operation, "101")));
        var _ = idOf(operation);
    }

    private String idOf(JsonNode operation) {
        String id = operation.required("operationId").asString();
        tried.add(id);
        return id;
    }

    private static String schemaOf(JsonNode operation, String status) {
        return operation
                .requiredAt("/responses/" + status + "/content/application~1json/schema/$ref")
                .asString()
                .replaceAll(".*/", "");
    }

    /** A generated class leaves nulls out, and has an empty list for each that was absent. */
    private static void requireNothingLost(JsonNode real, JsonNode read) {
        if (real.isObject()) {
            real.propertyStream().filter(field -> !field.getValue().isNull()).forEach(field -> {
                assertThat(read.has(field.getKey()))
                        .as("%s of %s", field.getKey(), real)
                        .isTrue();
                requireNothingLost(field.getValue(), read.get(field.getKey()));
            });
        } else if (real.isArray()) {
            assertThat(read).hasSameSizeAs(real);
            for (int i = 0; i < real.size(); i++) {
                requireNothingLost(real.get(i), read.get(i));
            }
        } else {
            assertThat(read.toString()).isEqualTo(real.toString());
        }
    }
}
