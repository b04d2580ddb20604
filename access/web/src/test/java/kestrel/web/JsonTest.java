package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import kestrel.client.Step;
import kestrel.protocol.Outcome;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void preparedNamesAndWordsGiveTheSameBytesAsStrings() {
        Random random = new Random(1);
        Json prepared = new Json();
        Json plain = new Json();
        Step step = Step.of(new BigDecimal("0.025"));
        for (int round = 0; round < 5000; round++) {
            prepared.object();
            plain.object();
            for (int left = random.nextInt(5); left > 0; left--) {
                String name = "n".repeat(1 + random.nextInt(28));
                long number = random.nextLong() >>> random.nextInt(64);
                Outcome word = Outcome.values()[random.nextInt(Outcome.values().length)];
                String text = List.of("", "BTC-USD", "a\"b", "é").get(random.nextInt(4));
                switch (random.nextInt(4)) {
                    case 0 -> {
                        prepared.number(Json.Name.of(name), number);
                        plain.number(name, number);
                    }
                    case 1 -> {
                        prepared.amount(Json.Name.of(name), number, step);
                        plain.amount(name, number, step);
                    }
                    case 2 -> {
                        prepared.word(new Json.Choice<>(name, Outcome.values()), word);
                        plain.word(name, word);
                    }
                    default -> {
                        prepared.text(Json.Name.of(name), text);
                        plain.text(name, text);
                    }
                }
            }
            prepared.endObject();
            plain.endObject();
        }
        assertThat(prepared).hasToString(plain.toString());
    }

    @Test
    void whatIsNotPlainAsciiOrCouldStartMarkupIsEscaped() {
        assertThat(new Json().array().text("a b~").text("a\"\\<é\n").endArray())
                .hasToString("[\"a b~\",\"a\\u0022\\u005c\\u003c\\u00e9\\u000a\"]");
    }
}
