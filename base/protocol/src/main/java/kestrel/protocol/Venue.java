package kestrel.protocol;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import kestrel.protocol.operate.Stopgaps;
import kestrel.protocol.payout.PayoutWitness;
import org.jspecify.annotations.Nullable;

/**
 * The configuration held in the funds log. Partition 0 decides it, and each change raises the version. Only {@link Stopgaps} do not.
 *
 * @param frozen accounts, in rising order
 * @param rulebook the active one. Each partition begins it in its next batch
 * @param owesFence whether another history may be the one that pays. The venue neither opens nor pays until it has claimed its witness
 */
public record Venue(
        long version,
        Listing listing,
        List<Key> keys,
        Placement placement,
        List<Long> frozen,
        Rulebook rulebook,
        Sites sites,
        boolean owesFence,
        AccountTerms terms,
        PayoutWitness witness,
        Stopgaps stopgaps) {
    /** No release has stored a venue of version zero, so a zero there announces a block of {@link Extra} fields. */
    private static final int HAS_FIELDS = 0;

    /** Ordinals are the tags, so new ones go last. */
    private enum Extra implements Field {
        /** Absent for {@link Rulebook#BASE}, and so from the venues of earlier releases. */
        RULEBOOK,
        SITES,
        OWES_FENCE,
        /** Says that {@link AccountTerms}, which may be too long for a field, end the venue. */
        HAS_TERMS,
        /** See {@link Sites#cut}. */
        CUT,
        WITNESS,
        /** Says that {@link Stopgaps} follow the terms. */
        HAS_STOPGAPS;

        @Override
        public int tag() {
            return ordinal();
        }
    }

    /** A new venue. To change one, use the {@code with} methods, which keep the rest. */
    public Venue(long version, Listing listing, List<Key> keys, Placement placement) {
        this(
                version,
                listing,
                keys,
                placement,
                List.of(),
                Rulebook.LATEST,
                Sites.FIRST,
                false,
                AccountTerms.EMPTY,
                PayoutWitness.NONE,
                Stopgaps.NONE);
    }

    public Venue nextVersion() {
        return new Venue(
                version + 1, listing, keys, placement, frozen, rulebook, sites, owesFence, terms, witness, stopgaps);
    }

    public Venue withListing(Listing next) {
        return new Venue(version, next, keys, placement, frozen, rulebook, sites, owesFence, terms, witness, stopgaps);
    }

    /** The listing by which funds divides the accounts. It has a new partition a moment before clients are told of it. */
    public Listing ownership() {
        Split split = placement.pendingSplit();
        return split != null && split.stage() == Split.Stage.FORKING ? listing.withSplit(split.from()) : listing;
    }

    /** The same on every process, and unknown to anyone who does not hold all of the venue's keys. */
    public long digestOfKeys() {
        String secrets = keys.stream().map(Key::secretHash).collect(Collectors.joining());
        return HexFormat.fromHexDigitsToLong(Key.hash(secrets), 0, 16);
    }

    public Venue withKeys(List<Key> next) {
        return new Venue(
                version, listing, next, placement, frozen, rulebook, sites, owesFence, terms, witness, stopgaps);
    }

    public Venue withPlacement(Placement next) {
        return new Venue(version, listing, keys, next, frozen, rulebook, sites, owesFence, terms, witness, stopgaps);
    }

    public Venue withFrozen(List<Long> next) {
        return new Venue(version, listing, keys, placement, next, rulebook, sites, owesFence, terms, witness, stopgaps);
    }

    public Venue withRulebook(Rulebook next) {
        return new Venue(version, listing, keys, placement, frozen, next, sites, owesFence, terms, witness, stopgaps);
    }

    public Venue withSites(Sites next) {
        return new Venue(
                version, listing, keys, placement, frozen, rulebook, next, owesFence, terms, witness, stopgaps);
    }

    public Venue owingFence(boolean next) {
        return new Venue(version, listing, keys, placement, frozen, rulebook, sites, next, terms, witness, stopgaps);
    }

    public Venue withWitness(PayoutWitness next) {
        return new Venue(version, listing, keys, placement, frozen, rulebook, sites, owesFence, terms, next, stopgaps);
    }

    public Venue withTerms(AccountTerms next) {
        return new Venue(
                version, listing, keys, placement, frozen, rulebook, sites, owesFence, next, witness, stopgaps);
    }

    public Venue withStopgaps(Stopgaps next) {
        return new Venue(version, listing, keys, placement, frozen, rulebook, sites, owesFence, terms, witness, next);
    }

    /** Whether it is a later version, or the same under more {@link Stopgaps}. */
    public boolean isLaterThan(Venue other) {
        return version > other.version || (version == other.version && stopgaps.latest() > other.stopgaps.latest());
    }

    public @Nullable Key key(String id) {
        return keys.stream().filter(key -> key.id().equals(id)).findFirst().orElse(null);
    }

    public void write(Encoder out) {
        Fields extra = Fields.NONE
                .with(Extra.RULEBOOK, rulebook == Rulebook.BASE ? 0 : rulebook.version())
                .with(Extra.OWES_FENCE, owesFence ? 1 : 0)
                .with(Extra.HAS_TERMS, terms.equals(AccountTerms.EMPTY) ? 0 : 1);
        if (!sites.equals(Sites.FIRST)) {
            extra = extra.with(Extra.SITES, sites.write(new Encoder()).toArray());
        }
        if (!sites.cut().isEmpty()) {
            extra = extra.with(
                    Extra.CUT,
                    new Encoder()
                            .list(sites.cut(), (stamp, to) -> to.i64(stamp))
                            .toArray());
        }
        if (!witness.equals(PayoutWitness.NONE)) {
            extra = extra.with(Extra.WITNESS, witness.write(new Encoder()).toArray());
        }
        extra = extra.with(Extra.HAS_STOPGAPS, stopgaps.equals(Stopgaps.NONE) ? 0 : 1);
        if (!extra.isEmpty() || version == HAS_FIELDS) {
            extra.write(out.varint(HAS_FIELDS));
        }
        out.varint(version);
        listing.write(out);
        out.list(keys, Key::write);
        placement.write(out);
        out.list(frozen, (account, to) -> to.varint(account));
        if (!terms.equals(AccountTerms.EMPTY)) {
            terms.write(out);
        }
        if (!stopgaps.equals(Stopgaps.NONE)) {
            stopgaps.write(out);
        }
    }

    public static Venue read(Decoder in) {
        return read(in, Listing::read);
    }

    static Venue read(Decoder in, Function<Decoder, Listing> listings) {
        long version = in.varint();
        Fields extra = Fields.NONE;
        if (version == HAS_FIELDS) {
            extra = Fields.readAny(in);
            version = in.varint();
        }
        // First, since a later release's fields come with its rulebook, which makes the better message.
        long named = extra.number(Extra.RULEBOOK);
        Rulebook rulebook = named == 0 ? Rulebook.BASE : Rulebook.named(named);
        var _ = extra.known(in, "the venue", Extra.values().length);
        byte[] witness = extra.bytes(Extra.WITNESS);
        return new Venue(
                version,
                listings.apply(in),
                in.list(Key::read),
                Placement.read(in),
                in.list(Decoder::varint),
                rulebook,
                readSites(extra),
                extra.number(Extra.OWES_FENCE) != 0,
                extra.number(Extra.HAS_TERMS) == 0 ? AccountTerms.EMPTY : AccountTerms.read(in),
                witness.length == 0 ? PayoutWitness.NONE : PayoutWitness.read(Decoder.of(witness)),
                extra.number(Extra.HAS_STOPGAPS) == 0 ? Stopgaps.NONE : Stopgaps.read(in));
    }

    private static Sites readSites(Fields extra) {
        byte[] sites = extra.bytes(Extra.SITES);
        byte[] cut = extra.bytes(Extra.CUT);
        return sites.length == 0
                ? Sites.FIRST
                : Sites.read(Decoder.of(sites))
                        .withCut(cut.length == 0 ? List.of() : Decoder.of(cut).list(Decoder::i64));
    }
}
