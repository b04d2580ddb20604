package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;

class SubscribedPartitionsTest {
    @Test
    void findsExactlyThePartitionsThatHoldASubscribersAccounts() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            Listing listing = new Listing(random.nextInt(1, 65), 1, List.of(), List.of());
            int modulus = random.nextInt(1, 20);
            long first = random.nextBoolean() ? random.nextLong(100) : Long.MAX_VALUE - 2000;
            long last = first + random.nextInt(1 << random.nextInt(11));
            var slice = new Accounts.Slice(first, last, modulus, random.nextInt(modulus));
            long expected = LongStream.rangeClosed(first, last)
                    .filter(slice::contains)
                    .reduce(0, (bits, account) -> bits | 1L << listing.partitionOf(account));

            assertThat(SubscribedPartitions.partitionsOf(new Accounts(List.of(slice)), listing))
                    .isEqualTo(expected);
        }
    }
}
