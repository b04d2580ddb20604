package kestrel.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the fast parser to the general one. */
class PlainJsonTest {
    private static final List<String> VALUES = List.of(
            "0",
            "7",
            "123456789012345678",
            "9223372036854775807",
            "9223372036854775808",
            "\"12\"",
            "\"\"",
            "\"new\"",
            "\"buy\"",
            "\"1.50\"",
            "\"BTC-USD\"");
    private static final List<String> FLAGS = List.of("true", "false", "\"true\"", "1");
    private static final List<String> DAMAGE = List.of(
            "", " ", "\n", "\f", "0", "-", ".", "e", ",", ":", "\"", "\\", "\\n", "{", "}", "[", "]", "é", "\u007f",
            "null", "true", "[]");

    private final PlainJson plain = new PlainJson();
    private final Random random = new Random(1);

    private String object() {
        String space = random.nextBoolean() ? "" : " ";
        return random.ints(1 + random.nextInt(8), 0, Field.ALL.size())
                .mapToObj(field ->
                        "\"" + Field.ALL.get(field).word + "\":" + space + VALUES.get(random.nextInt(VALUES.size())))
                .collect(Collectors.joining("," + space, "{", "}"));
    }

    private static List<String> describe(Fields fields) {
        fields.requireWellFormed();
        return Field.ALL.stream()
                .flatMap(field -> Stream.<Supplier<Object>>of(
                        () -> fields.has(field),
                        () -> fields.raw(field),
                        () -> fields.text(field),
                        () -> fields.count(field)))
                .map(PlainJsonTest::outcome)
                .toList();
    }

    private static String outcome(Supplier<Object> read) {
        try {
            return read.get().toString();
        } catch (HttpError e) {
            return "error: " + e.getMessage();
        }
    }

    @Test
    void whatItReadsAtAllItReadsAsTheGeneralParserDoes() {
        int read = 0;
        for (int round = 0; round < 4000; round++) {
            StringBuilder text =
                    new StringBuilder(random.nextBoolean() ? object() : "[" + object() + ", " + object() + "]");
            for (int left = random.nextInt(3); left > 0; left--) {
                int at = random.nextInt(text.length());
                text.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
            }
            byte[] json = text.toString().getBytes(UTF_8);
            List<Fields> quick = plain.parse(json, json.length);
            if (quick != null) {
                read++;
                assertThat(quick.stream().map(PlainJsonTest::describe).toList())
                        .as(text.toString())
                        .isEqualTo(Fields.parse(json, json.length, true).stream()
                                .map(PlainJsonTest::describe)
                                .toList());
            }
        }
        assertThat(read).isBetween(500, 3000);
    }

    @Test
    void aBodyAndAResendAreReadAsTheGeneralParserReadsThem() {
        int read = 0;
        for (int round = 0; round < 4000; round++) {
            StringBuilder text = new StringBuilder(object());
            text.insert(1, "\"resent\":" + FLAGS.get(random.nextInt(FLAGS.size())) + ",");
            if (random.nextBoolean()) {
                int at = random.nextInt(text.length() + 1);
                text.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
            }
            byte[] json = (round % 10 == 0 ? "[" + text + "]" : text.toString()).getBytes(UTF_8);
            Fields quick = plain.parseObject(json);
            if (quick != null) {
                read++;
                assertThat(describe(quick)).as(text.toString()).isEqualTo(describe(Fields.ofObject(json)));
            }
        }
        assertThat(read).isBetween(500, 3000);
    }

    @Test
    void anOrderAsJsonLibrariesWriteItIsPlain() {
        byte[] json = """
                {"op": "new", "account": 7, "client_order_id": 1, "pair": "BTC-USD", "side": "buy", "price": "64000.5", "quantity": "0.1"}
                """.getBytes(UTF_8);

        assertThat(plain.parse(json, json.length)).singleElement().matches(fields -> fields.count(Field.ACCOUNT) == 7);
    }
}
