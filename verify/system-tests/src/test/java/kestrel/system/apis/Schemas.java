package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import tools.jackson.databind.JsonNode;

/** Holds answers to the API's own description. A field that it does not describe is an error too. */
record Schemas(JsonNode api) {
    JsonNode check(JsonNode value, String name) {
        check(value, api.requiredAt("/components/schemas/" + name));
        return value;
    }

    void check(JsonNode value, JsonNode schema) {
        if (schema.has("$ref")) {
            check(value, api.requiredAt(schema.required("$ref").asString().substring(1)));
            return;
        }
        String type = value.isIntegralNumber() ? "integer" : value.getNodeType().name();
        assertThat(schema.required("type").toString())
                .as("the type of %s", value)
                .containsIgnoringCase(type);
        if (schema.required("type").isString() && value.isIntegralNumber()) {
            assertThat(schema.path("format").asString(""))
                    .as("the width of %s", value)
                    .isEqualTo("int64");
        }
        if (schema.has("enum")) {
            assertThat(schema.required("enum").valueStream()).contains(value);
        }
        if (schema.has("pattern")) {
            assertThat(value.asString()).matches(schema.required("pattern").asString());
        }
        if (value.isObject()) {
            schema.path("required").forEach(name -> value.required(name.asString()));
            value.forEachEntry(
                    (name, field) -> check(field, schema.required("properties").required(name)));
        } else if (value.isArray()) {
            value.forEach(item -> check(item, schema.required("items")));
        }
    }
}
