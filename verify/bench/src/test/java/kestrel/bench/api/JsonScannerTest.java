package kestrel.bench.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonScannerTest {
    @Test
    void readsTheFieldsThatItIsAskedForAndPassesOverAllOthers() {
        var wanted = JsonScanner.byWord(List.of("n", "text"), word -> word);
        JsonScanner in = new JsonScanner().wrap("""
                {"a":{"n":1,"b":["]",{}]},"n":42,"c":[],"d":true,"text":"1.5","e":"x,}"}""".getBytes(US_ASCII));
        JsonScanner.Text text = new JsonScanner.Text();
        List<Long> numbers = new ArrayList<>();
        while (in.hasMember()) {
            switch (wanted.get(in.name())) {
                case "n" -> numbers.add(in.number());
                case "text" -> in.text(text);
                case null, default -> in.skipValue();
            }
        }

        assertThat(numbers).containsExactly(42L);
        assertThat(text.toString()).isEqualTo("1.5");
        assertThat(in.wrap("[]".getBytes(US_ASCII)).hasMember()).isFalse();
    }
}
