package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Secrets;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.replication.site.SiteSpec;

/**
 * What {@code credentials/followed.toml} holds: how a standby reaches the site that it follows.
 *
 * @param secret the followed site's
 * @param origin its first secret, by which its folder is known
 * @param members its funds members
 * @param twins the standby's own placement, which must not change with its addresses. Empty in an earlier release's file
 * @param ledgerGaps as in {@link SiteSpec.Standby}
 */
record FollowedFile(
        long pairing,
        String witness,
        String secret,
        String origin,
        List<ProcessSpec> members,
        List<List<String>> twins,
        List<Hole> ledgerGaps) {
    static final String CREDENTIAL = "followed";
    /** A copy of the followed site's {@link SecretFile}, once that has changed its secret. */
    static final String LATER_SECRET = "followed-secret";

    private static final String LEDGER_GAP = "ledger_gap";

    static FollowedFile read(ClusterFolder standby) {
        return TomlFile.read(standby.credentialFile(CREDENTIAL), toml -> {
            toml.only("version", "pairing", "witness", "secret", "origin", "member", "twins", LEDGER_GAP);
            return new FollowedFile(
                    HexFormat.fromHexDigitsToLong(toml.text("pairing")),
                    toml.text("witness"),
                    toml.text("secret"),
                    toml.text("origin"),
                    toml.tables("member").stream().map(FollowedFile::readMember).toList(),
                    toml.has("twins")
                            ? toml.tables("twins").stream()
                                    .map(FollowedFile::readTwins)
                                    .toList()
                            : List.of(),
                    toml.has(LEDGER_GAP)
                            ? toml.tables(LEDGER_GAP).stream()
                                    .map(FollowedFile::readGap)
                                    .toList()
                            : List.of());
        });
    }

    FollowedFile withLedgerGaps(List<Hole> gaps) {
        return new FollowedFile(pairing, witness, secret, origin, members, twins, gaps);
    }

    /** Those of the followed site. */
    static Secrets secrets(ClusterFolder standby) {
        FollowedFile file = read(standby);
        Secrets first = new Secrets(file.secret, null, file.origin);
        Path later = standby.credentialFile(LATER_SECRET);
        return Files.exists(later) ? new SecretFile(later).readAfter(first) : first;
    }

    /** For a funds member of any site. */
    static SiteSpec siteOf(ClusterFolder folder, ClusterSpec own) {
        Function<String, Disk> witnesses = name -> WitnessPlace.open(folder, name);
        boolean needsWitness = !folder.file().test() && !DrillMark.isSet(folder);
        if (folder.file().site() == 0) {
            return new SiteSpec(witnesses, folder.file().history(), null, needsWitness);
        }
        FollowedFile file = read(folder);
        return new SiteSpec(
                witnesses,
                folder.file().history(),
                new SiteSpec.Standby(
                        folder.file().site(),
                        file.pairing,
                        new ClusterSpec(
                                own.id(),
                                folder.followedSecrets(),
                                file.members,
                                own.tuning().with(Setting.RELAYS, 0),
                                own.tls()),
                        file.twins.isEmpty() ? StandbyFolder.twins(folder) : file.twins,
                        file.ledgerGaps,
                        () -> witnesses.apply(file.witness)),
                needsWitness);
    }

    /** Every value has been checked to need no escaping. */
    void write(ClusterFolder standby) throws IOException {
        StringBuilder toml = new StringBuilder("""
                version = %s
                pairing = "%016x"
                witness = "%s"
                secret = "%s"
                origin = "%s"
                """.formatted(TomlFile.VERSION, pairing, witness, secret, origin));
        for (ProcessSpec member : members) {
            toml.append("""

                    [[member]]
                    name = "%s"
                    partition = %s
                    address = "%s"
                    """.formatted(member.name(), member.partition(), member.address()));
        }
        for (List<String> holders : twins) {
            toml.append("""

                    [[twins]]
                    first = "%s"
                    second = "%s"
                    """.formatted(holders.getFirst(), holders.getLast()));
        }
        for (Hole gap : ledgerGaps) {
            toml.append("""

                    [[%s]]
                    start = %s
                    end = %s
                    """.formatted(LEDGER_GAP, gap.start(), gap.end()));
        }
        DurableFiles.replace(standby.credentialFile(CREDENTIAL), toml.toString(), DurableFiles.PRIVATE);
    }

    private static Hole readGap(TomlFile toml) {
        toml.only("start", "end");
        return new Hole(toml.number("start"), toml.number("end"));
    }

    private static List<String> readTwins(TomlFile toml) {
        toml.only("first", "second");
        return List.of(toml.text("first"), toml.text("second"));
    }

    private static ProcessSpec readMember(TomlFile toml) {
        toml.only("name", "partition", "address");
        return new ProcessSpec(
                toml.text("name"), Role.FUNDS, Address.parse(toml.text("address")), toml.count("partition"), null);
    }
}
