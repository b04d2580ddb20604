package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;

class FollowerSharesTest {
    @Test
    void aStreamIsRefusedExactlyWhenOneOfItsAccountsHasTheMostOfItsKey() {
        FollowerShares shares = new FollowerShares();
        List<Accounts> open = new ArrayList<>();
        Random random = new Random(1);
        int refused = 0;
        for (int i = 0; i < 3000; i++) {
            long first = random.nextInt(10);
            Accounts next = Accounts.range(first, i % 7 == 0 ? Long.MAX_VALUE : first + random.nextInt(3));
            boolean fits = LongStream.rangeClosed(0, 12)
                    .filter(next::contains)
                    .map(account ->
                            open.stream().filter(each -> each.contains(account)).count())
                    .allMatch(streams -> streams < FollowerShares.MAX_STREAMS);
            assertThat(shares.tryTake("crowd", next)).isEqualTo(fits);
            if (fits) {
                open.add(next);
            } else {
                refused++;
                assertThat(shares.tryTake("other", next)).isTrue();
                shares.release("other", next);
                shares.release("crowd", open.remove(random.nextInt(open.size())));
            }
        }
        assertThat(refused).isGreaterThan(100);
    }
}
