package kestrel.fix;

import java.math.BigInteger;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.client.Accounts;

/** Whether two lists of slices name the same accounts, however they are ordered, split or repeated. */
final class SameAccounts {
    /** Bounds the work. Slices that would need more accounts tried count as different, unless they are equal. */
    private static final int MAX_TRIED = 1 << 16;

    private SameAccounts() {}

    /** Whether they also take the same room on a gateway. */
    static boolean isSpelledAlike(Accounts one, Accounts other) {
        return one.slices().size() == other.slices().size() && haveSameSlices(one, other);
    }

    static boolean test(Accounts one, Accounts other) {
        if (haveSameSlices(one, other)) {
            return true;
        }
        List<Accounts.Slice> slices =
                Stream.concat(one.slices().stream(), other.slices().stream()).toList();
        // Between two of these, the same slices apply, and so the pattern repeats.
        NavigableSet<Long> lasts = new TreeSet<>();
        slices.forEach(slice -> lasts.addAll(List.of(slice.first() - 1, slice.last())));
        long tried = 0;
        long before = lasts.removeFirst();
        for (long last : lasts) {
            long first = before + 1;
            long count = Math.min(period(slices, first) - 1, last - first) + 1;
            tried += count;
            if (tried > MAX_TRIED
                    || LongStream.rangeClosed(first, first + count - 1)
                            .anyMatch(account -> one.contains(account) != other.contains(account))) {
                return false;
            }
            before = last;
        }
        return true;
    }

    private static boolean haveSameSlices(Accounts one, Accounts other) {
        return Set.copyOf(one.slices()).equals(Set.copyOf(other.slices()));
    }

    /** Of the slices that span the account, or more than {@link #MAX_TRIED}. */
    private static long period(List<Accounts.Slice> slices, long account) {
        long period = 1;
        for (Accounts.Slice slice : slices) {
            if (period <= MAX_TRIED && slice.first() <= account && account <= slice.last()) {
                period *= slice.modulus()
                        / BigInteger.valueOf(period)
                                .gcd(BigInteger.valueOf(slice.modulus()))
                                .longValue();
            }
        }
        return period;
    }
}
