package kestrel.protocol.client;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;

/** Which accounts' reports a client wants: the union of some slices. */
public record Accounts(List<Slice> slices) {
    public static final int MAX_SLICES = 256;

    /** The most different moduli that a gateway serves for one key. */
    public static final int MAX_MODULI = 16;

    private static final int MAX_TRIED = 256;

    private static final int MAX_COMPARED = 1 << 16;

    /** The accounts from {@code first} to {@code last}, inclusive, with {@code account % modulus == residue}. */
    public record Slice(long first, long last, int modulus, int residue) {
        public Slice {
            if (!isValid(first, last, modulus, residue)) {
                throw new IllegalArgumentException("accounts need 0 <= first <= last and 0 <= residue < modulus");
            }
        }

        public boolean contains(long account) {
            return account >= first && account <= last && (modulus == 1 || account % modulus == residue);
        }

        /** In rising order. */
        public LongStream members() {
            return LongStream.iterate(
                    first + Math.floorMod(residue - first, modulus), this::contains, account -> account + modulus);
        }

        private static boolean isValid(long first, long last, int modulus, int residue) {
            return first >= 0 && first <= last && residue >= 0 && residue < modulus;
        }

        private static Slice read(Decoder in) {
            long first = in.varint();
            long last = in.varint();
            int modulus = in.count();
            int residue = in.count();
            if (!isValid(first, last, modulus, residue)) {
                throw new MalformedException("a slice of accounts is out of range");
            }
            return new Slice(first, last, modulus, residue);
        }
    }

    public Accounts {
        if (slices.size() > MAX_SLICES) {
            throw new IllegalArgumentException("at most " + MAX_SLICES + " slices of accounts");
        }
        slices = List.copyOf(slices);
    }

    /** Every account of the key. */
    public static Accounts all() {
        return range(0, Long.MAX_VALUE);
    }

    public static Accounts none() {
        return new Accounts(List.of());
    }

    public static Accounts range(long first, long last) {
        return new Accounts(List.of(new Slice(first, last, 1, 0)));
    }

    /** The accounts with {@code account % modulus == residue}. */
    public static Accounts modulo(int modulus, int residue) {
        return new Accounts(List.of(new Slice(0, Long.MAX_VALUE, modulus, residue)));
    }

    public Accounts plus(Accounts other) {
        List<Slice> both = new ArrayList<>(slices);
        both.addAll(other.slices);
        return new Accounts(both);
    }

    /** Only those from {@code first} to {@code last}. */
    public Accounts within(long first, long last) {
        return new Accounts(slices.stream()
                .filter(slice -> Math.max(slice.first, first) <= Math.min(slice.last, last))
                .map(slice -> new Slice(
                        Math.max(slice.first, first), Math.min(slice.last, last), slice.modulus, slice.residue))
                .toList());
    }

    /** Each once. */
    public List<Integer> moduli() {
        return slices.stream().map(Slice::modulus).distinct().toList();
    }

    public boolean isEmpty() {
        return slices.isEmpty();
    }

    public boolean contains(long account) {
        for (int i = 0; i < slices.size(); i++) {
            if (slices.get(i).contains(account)) {
                return true;
            }
        }
        return false;
    }

    /** Whether that funds partition may have any of them. It errs only towards true. */
    public boolean mayBeIn(int partition, Listing listing) {
        // The partitions of a slice's accounts repeat after this many, at most.
        long period =
                (long) listing.firstPartitions() << Math.min(listing.splits().size(), Integer.SIZE - 1);
        return slices.stream().anyMatch(slice -> {
            long[] some = slice.members().limit(Math.min(period, MAX_TRIED + 1)).toArray();
            return some.length > MAX_TRIED
                    || LongStream.of(some).anyMatch(account -> listing.partitionOf(account) == partition);
        });
    }

    /** Whether the two have the same slices, in any order, and so also take the same room on a gateway. */
    public boolean isSpelledLike(Accounts other) {
        return slices.size() == other.slices.size() && hasSameSlices(other);
    }

    /** However the slices are ordered, split or repeated. Those that would need too many accounts tried count as different. */
    public boolean hasSameMembers(Accounts other) {
        if (hasSameSlices(other)) {
            return true;
        }
        List<Slice> both = Stream.concat(slices.stream(), other.slices.stream()).toList();
        // Between two of these, the same slices apply, and so the pattern repeats.
        NavigableSet<Long> lasts = new TreeSet<>();
        both.forEach(slice -> lasts.addAll(List.of(slice.first - 1, slice.last)));
        long tried = 0;
        long before = lasts.removeFirst();
        for (long last : lasts) {
            long first = before + 1;
            long count = Math.min(period(both, first) - 1, last - first) + 1;
            tried += count;
            if (tried > MAX_COMPARED
                    || LongStream.rangeClosed(first, first + count - 1)
                            .anyMatch(account -> contains(account) != other.contains(account))) {
                return false;
            }
            before = last;
        }
        return true;
    }

    private boolean hasSameSlices(Accounts other) {
        return Set.copyOf(slices).equals(Set.copyOf(other.slices));
    }

    /** Of the slices that span the account, or more than {@link #MAX_COMPARED}. */
    private static long period(List<Slice> slices, long account) {
        long period = 1;
        for (Slice slice : slices) {
            if (period <= MAX_COMPARED && slice.first <= account && account <= slice.last) {
                BigInteger shared = BigInteger.valueOf(period).gcd(BigInteger.valueOf(slice.modulus));
                period *= slice.modulus / shared.longValue();
            }
        }
        return period;
    }

    public void write(Encoder out) {
        out.list(
                slices,
                (slice, to) -> to.varint(slice.first)
                        .varint(slice.last)
                        .varint(slice.modulus)
                        .varint(slice.residue));
    }

    public static Accounts read(Decoder in) {
        List<Slice> slices = in.list(Slice::read);
        if (slices.size() > MAX_SLICES) {
            throw new MalformedException("more than " + MAX_SLICES + " slices of accounts");
        }
        return new Accounts(slices);
    }
}
