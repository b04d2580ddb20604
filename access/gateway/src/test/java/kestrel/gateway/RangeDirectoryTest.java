package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RangeDirectoryTest {
    private final Random random = new Random(1);

    private long number(int bits) {
        return random.nextLong() >>> (Long.SIZE - (random.nextInt(50) == 0 ? 1 + random.nextInt(63) : bits));
    }

    @Test
    void findsWhatABinarySearchFindsHoweverTheNumbersAreSpread() {
        RangeDirectory directory = new RangeDirectory();
        for (int round = 0; round < 500; round++) {
            int bits = 1 + random.nextInt(63);
            long[] firsts = LongStream.generate(() -> number(bits))
                    .limit(1 + random.nextInt(100))
                    .sorted()
                    .distinct()
                    .toArray();
            directory.use(Arrays.copyOf(firsts, firsts.length + 3), firsts.length);
            for (int search = 0; search < 400; search++) {
                long near = firsts[random.nextInt(firsts.length)] + random.nextInt(3) - 1;
                long wanted =
                        search % 50 == 0 ? Long.MAX_VALUE : random.nextBoolean() ? number(bits) : Math.max(0, near);
                int found = Arrays.binarySearch(firsts, wanted);
                assertThat(directory.floor(wanted)).isEqualTo(found >= 0 ? found : Math.max(0, -found - 2));
            }
        }
    }
}
