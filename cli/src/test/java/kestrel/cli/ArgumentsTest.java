package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArgumentsTest {
    @Test
    void oneThatTheLocaleCouldNotDecodeIsRefused() {
        Invocation deposit = Invocation.of("deposit", "--dir=none", "--file=none", "--batch=L\uFFFD\uFFFDhne");

        assertThat(deposit.code()).isEqualTo(2);
        assertThat(deposit.err()).contains("is not text in this locale");
    }
}
