package kestrel.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketSpecTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1:9000            | b   | p      | key | endpoint
            http://127.0.0.1/bucket   | b   | p      | key | endpoint
            http://user@127.0.0.1     | b   | p      | key | endpoint
            http://127.0.0.1:99999    | b   | p      | key | endpoint
            http://127.0.0.1          | a/b | p      | key | bucket
            http://127.0.0.1          | b   | p/../q | key | prefix
            http://127.0.0.1          | b   | p?x    | key | prefix
            http://127.0.0.1          | b   | p      | k"y | keys
            """)
    void refusesWhatWouldChangeAUrlOrTheFile(
            String endpoint, String bucket, String prefix, String secret, String named) {
        assertThatThrownBy(() -> new BucketSpec(endpoint, "r", bucket, prefix, "id", secret))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(named);
    }

    @ParameterizedTest
    @CsvSource({
        "http://s3.test:80/, http://s3.test",
        "https://s3.test:443, https://s3.test",
        "https://s3.test:80, https://s3.test:80"
    })
    void theSchemesOwnPortIsLeftOutOfWhatIsSigned(String given, String used) {
        assertThat(new BucketSpec(given, "r", "b", "p", "id", "secret").endpoint())
                .isEqualTo(used);
    }

    @Test
    void printsNoKey() {
        assertThat(new BucketSpec("https://[::1]:9000/", "r", "b", "p/q", "id", "s3cret"))
                .hasToString("https://[::1]:9000/b/p/q");
    }
}
