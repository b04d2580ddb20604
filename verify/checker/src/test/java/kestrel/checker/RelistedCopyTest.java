package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order is sent, its pair is listed anew, and it is sent again. One copy is rejected, and the old listing takes the other. */
class RelistedCopyTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000);
    private static final String HISTORY = """
            funded 1 1 5
            limit 1 1 0 SELL IOC 10 5
            relist 0 5 1 1
            limit 1 1 5 SELL IOC 10 5
            rejected 1 1 %d DUPLICATE_ID
            accepted 1 1 0 0 5
            done 1 1 0 1 EXPIRED
            """;

    @ParameterizedTest
    @CsvSource({"5, false", "0, true"})
    void rejectionIsOfTheCopyWhoseListingItNames(int listing, boolean isMisread) {
        Verdict verdict = Script.check(HISTORY.formatted(listing).lines().toList(), new DirectChecker(List.of(PAIR)));

        assertThat(verdict.examples().toString().contains("read by another"))
                .as("%s", verdict.examples())
                .isEqualTo(isMisread);
    }
}
