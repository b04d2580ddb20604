package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Comparing JSON by the fields that a test names. */
final class Jsons {
    private static final JsonMapper MAPPER = new JsonMapper();

    private Jsons() {}

    static JsonNode parse(String json) {
        return MAPPER.readTree(json);
    }

    static String quote(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }

    /** An object may have more fields than those wanted. An array must have exactly the items wanted. */
    static boolean has(JsonNode actual, JsonNode wanted) {
        if (wanted.isArray()) {
            return actual.isArray()
                    && actual.size() == wanted.size()
                    && IntStream.range(0, wanted.size()).allMatch(i -> has(actual.get(i), wanted.get(i)));
        }
        return wanted.isObject()
                ? actual.isObject()
                        && wanted.propertyStream().allMatch(field -> has(actual.path(field.getKey()), field.getValue()))
                : actual.equals(wanted);
    }

    static JsonNode assertHas(JsonNode actual, String wanted) {
        assertThat(has(actual, parse(quote(wanted))))
                .as("%s has %s", actual, wanted)
                .isTrue();
        return actual;
    }

    static void assertAll(Iterable<JsonNode> actual, String... wanted) {
        var array = MAPPER.createArrayNode();
        actual.forEach(array::add);
        assertHas(array, "[" + String.join(",", wanted) + "]");
    }
}
