package kestrel.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.protocol.Key;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * The API's description. The prose and the answers' shapes are a resource; paths, fields and choices come from the
 * tables that the API checks requests with, so the two cannot differ.
 */
final class OpenApi {
    private static final JsonNode INTEGER = StringNode.valueOf("integer");
    static final byte[] DOCUMENT = build();

    private final ObjectNode root;
    private final ObjectNode schemas;
    private final JsonNode fields;
    private final JsonNode operations;

    private OpenApi(ObjectNode root) {
        this.root = root;
        schemas = root.withObject("/components/schemas");
        fields = root.remove("x-fields");
        operations = root.remove("x-operations");
    }

    private static byte[] build() {
        JsonMapper mapper = new JsonMapper();
        try (InputStream text = Objects.requireNonNull(OpenApi.class.getResourceAsStream("openapi.json"))) {
            OpenApi api = new OpenApi((ObjectNode) mapper.readTree(text));
            api.complete();
            return mapper.writerWithDefaultPrettyPrinter().writeValueAsBytes(api.root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void complete() {
        ArrayNode reasons = schemas.withObjectProperty("Reason").putArray("enum");
        Stream.<Enum<?>>concat(Arrays.stream(Reason.values()), Arrays.stream(Outcome.values()))
                .filter(code -> !code.name().startsWith("OTHER"))
                .map(Words::of)
                .distinct()
                .forEach(reasons::add);
        ArrayNode accesses = schemas.withObject("/Key/properties/access").putArray("enum");
        Arrays.stream(Key.Access.values()).map(Words::of).forEach(accesses::add);
        ObjectNode commandFields = schemas.withObject("/StreamCommand/properties");
        ArrayNode ops = schemas.withObject("/StreamCommand/properties/op").putArray("enum");
        for (Operation operation : Operation.values()) {
            ops.add(Words.of(operation));
            Field.in(operation.required | operation.optional)
                    .forEach(field -> commandFields.set(field.word, schema(field)));
            if (!operation.path.isEmpty()) {
                describe(Words.of(operation), operation.method, operation.path, operation.required, operation.optional);
            }
        }
        describeMassQuote();
        describe("stream", "GET", TradingStream.PATH, 0, TradingStream.PARAMETERS);
        describe("market", "GET", MarketStream.PATH, Field.PAIRS.bit(), Field.WITH_ORDERS.bit());
        describe("ticker_stream", "GET", HistoryStream.TICKERS_PATH, 0, Field.PAIRS.bit());
        describe("candle_stream", "GET", HistoryStream.CANDLES_PATH, Field.PAIRS.bit(), Field.INTERVAL.bit());
        describe("post_trade", "GET", PostTradeStream.PATH, 0, PostTradeStream.PARAMETERS);
        widenIntegers();
    }

    /** A generator takes an integer with no format to have 32 bits, and some then cut a larger one in silence. */
    private void widenIntegers() {
        Deque<JsonNode> unseen = new ArrayDeque<>(List.of(root));
        for (JsonNode node; (node = unseen.poll()) != null; unseen.addAll(node.values())) {
            if (node instanceof ObjectNode schema && INTEGER.equals(schema.get("type"))) {
                schema.put("format", "int64");
            }
        }
    }

    private void describeMassQuote() {
        describe("mass_quote", "POST", MassQuote.PATH, Operation.QUOTE.required, Operation.QUOTE.optional);
        ObjectNode content = (ObjectNode) operations.requiredAt("/mass_quote/requestBody/content/application~1json");
        JsonNode quote = content.remove("schema");
        content.putObject("schema").put("type", "array").put("minItems", 1).set("items", quote);
    }

    private void describe(String name, String method, String path, long required, long optional) {
        ObjectNode entry = ((ObjectNode) operations.required(name)).put("operationId", name);
        root.withObjectProperty("paths").withObjectProperty(path).set(method.toLowerCase(Locale.ROOT), entry);
        if (method.equals("POST")) {
            ObjectNode content = entry.putObject("requestBody")
                    .put("required", true)
                    .putObject("content")
                    .putObject("application/json");
            ObjectNode body = content.putObject("schema").put("type", "object").put("additionalProperties", false);
            Field.in(required)
                    .forEach(field -> body.withArrayProperty("required").add(field.word));
            Field.in(required | optional)
                    .forEach(field -> body.withObjectProperty("properties").set(field.word, schema(field)));
            content.set("example", entry.remove("example"));
        } else {
            for (Field field : Field.in(required | optional)) {
                ObjectNode parameter =
                        entry.withArrayProperty("parameters").addObject().put("name", field.word);
                parameter
                        .put("in", "query")
                        .put("required", (required & field.bit()) != 0)
                        .set("schema", schema(field));
            }
        }
        entry.withArrayProperty("parameters")
                .addObject()
                .put("name", Exchange.HISTORY)
                .put("in", "query")
                .put("required", false)
                .set("schema", fields.required(Exchange.HISTORY));
        String answer = entry.remove("answer").asString();
        ObjectNode responses = entry.putObject("responses");
        respond(responses.putObject(answer.endsWith("Message") ? "101" : "200"), answer);
        respond(responses.putObject("default"), "Error");
    }

    private void respond(ObjectNode response, String schema) {
        response.set("description", schemas.required(schema).required("description"));
        response.putObject("content")
                .putObject("application/json")
                .putObject("schema")
                .put("$ref", "#/components/schemas/" + schema);
    }

    private ObjectNode schema(Field field) {
        ObjectNode schema = (ObjectNode) fields.required(field.word).deepCopy();
        field.choices().forEach(choice -> schema.withArrayProperty("enum").add(choice));
        return schema;
    }
}
