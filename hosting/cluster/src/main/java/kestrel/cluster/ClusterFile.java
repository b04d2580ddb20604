package kestrel.cluster;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import kestrel.cluster.legacy.OrderMembers;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster.toml} holds: the processes and their settings. The listing, keys and placement are not here,
 * since only the funds log may change them.
 *
 * @param version the {@link FolderVersion}
 * @param id stamped on every data file
 * @param history the one that the restore which made the folder began. {@link History#UNKNOWN} if none did, or if a release
 *     before 0.5.0 did
 * @param site the number of a site that was made as a standby, and otherwise zero
 * @param test whether generated money and traffic may be sent to the cluster. It is off so that made-up money never
 *     reaches a real ledger; turn it on for {@code bench} and {@code chaos}. It has no gain to measure, and no journal
 *     entry; the nearest is journal/load.md
 * @param spin whether loops keep a core busy each, and never block. That once gave a result p50 / p99 of 0.8 / 3.9 ms
 *     against 1.0 / 5.2. It is off since own cores and brief polling, the default, did as well: 0.8 / 3.7
 *     (journal/cores.md). Try it where processes cannot claim cores, and cores are to spare
 * @param tls whether every connection is encrypted. By default it is on unless all is on loopback, where nothing
 *     leaves the host; turn it on there to try a firm's TLS. Between machines, single runs had a result p50 / p99 of
 *     4.8 / 9.9 ms without it, and 4.9 / 11.7 and 5.6 / 14.6 with it (journal/small-machines.md)
 */
public record ClusterFile(
        int version,
        long id,
        long history,
        int site,
        boolean test,
        boolean spin,
        boolean tls,
        int shards,
        Tuning tuning,
        List<ProcessSpec> members) {
    public ClusterFile {
        for (ProcessSpec member : members) {
            if (!member.name().matches("[a-z][a-z0-9-]{0,39}")) {
                throw new CommandException("'" + member.name() + "' is not a process name: use a-z, 0-9 and -");
            }
            if ((member.role() == Role.GATEWAY) != (member.clientAddress() != null)) {
                throw new CommandException(member.name() + ": gateways, and only gateways, have a client_address");
            }
            if (member.role() != Role.GATEWAY
                    && (member.endpoints().fix() != null || member.endpoints().http() != null)) {
                throw new CommandException(member.name() + ": only gateways have fix and http");
            }
        }
        members = OrderMembers.addIfMissing(members);
        long orderMembers = members.stream().filter(ProcessSpec::keepsOrderLog).count();
        if (orderMembers != 0 && orderMembers != ClusterSpec.MEMBERS) {
            throw new CommandException("the order log needs exactly three processes");
        }
        // The spec checks the funds partitions and that names differ.
        var _ = new ClusterSpec(id, "", members, tuning);
    }

    ClusterFile withMembers(List<ProcessSpec> changed) {
        return new ClusterFile(version, id, history, site, test, spin, tls, shards, tuning, List.copyOf(changed));
    }

    /** For a restored venue, which has this release's rules whichever took its backup. */
    ClusterFile inHistory(long begun) {
        return new ClusterFile(FolderVersion.CURRENT, id, begun, 0, test, spin, tls, shards, tuning, members);
    }

    /** It names no history, since a forced promotion begins one in the same files. */
    ClusterFile ofStandby(int number, List<ProcessSpec> own) {
        return new ClusterFile(version, id, History.UNKNOWN, number, test, spin, tls, shards, tuning, List.copyOf(own));
    }

    public static ClusterFile read(Path file) {
        return TomlFile.read(file, FolderVersion.CURRENT, toml -> {
            toml.only("version", "id", "history", "site", "test", "spin", "tls", "shards", "tuning", "process");
            Tuning tuning = Tuning.DEFAULT;
            TomlFile settings = toml.table("tuning");
            for (String key : settings.keys()) {
                tuning = tuning.with(key, settings.number(key));
            }
            List<ProcessSpec> members =
                    toml.tables("process").stream().map(ClusterFile::readMember).toList();
            return new ClusterFile(
                    Math.max(toml.count("version"), FolderVersion.of(Rulebook.BASE)),
                    HexFormat.fromHexDigitsToLong(toml.text("id")),
                    toml.has("history") ? toml.number("history") : History.UNKNOWN,
                    toml.has("site") ? toml.count("site") : 0,
                    toml.flag("test"),
                    toml.flag("spin"),
                    toml.has("tls") ? toml.flag("tls") : leavesLoopback(members),
                    toml.count("shards"),
                    tuning,
                    members);
        });
    }

    static boolean leavesLoopback(List<ProcessSpec> members) {
        return members.stream()
                .flatMap(member -> member.addresses().stream())
                .anyMatch(address -> !address.isLoopback());
    }

    /** Every value has been checked to need no escaping. */
    String toml() {
        String restored = history == History.UNKNOWN ? "" : "history = " + history + "\n";
        String standby = site == 0 ? "" : "site = " + site + "\n";
        StringBuilder toml = new StringBuilder("""
                # A Kestrel cluster. Every host needs the same copy of this file.
                version = %s
                id = "%016x"
                %stest = %s
                spin = %s
                tls = %s
                shards = %s

                [tuning]
                """.formatted(version, id, restored + standby, test, spin, tls, shards));
        tuning.overrides().forEach((key, value) -> toml.append(Words.of(key) + " = " + value + "\n"));
        for (ProcessSpec member : members) {
            toml.append("\n[[process]]\nname = \"" + member.name() + "\"\n");
            toml.append("role = \"" + member.roleName() + "\"\n");
            if (member.role() == Role.FUNDS && !member.keepsOrderLog()) {
                toml.append("partition = " + member.partition() + "\n");
            }
            toml.append("address = \"" + member.address() + "\"\n");
            if (!member.zone().equals(member.address().host())) {
                toml.append("zone = \"" + member.zone() + "\"\n");
            }
            toml.append(line("client_address", member.clientAddress()))
                    .append(line("fix", member.endpoints().fix()))
                    .append(line("http", member.endpoints().http()))
                    .append(line("metrics", member.endpoints().metrics()));
        }
        return toml.toString();
    }

    private static String line(String key, @Nullable Address address) {
        return address == null ? "" : key + " = \"" + address + "\"\n";
    }

    private static @Nullable Address optionalAddress(TomlFile toml, String key) {
        return toml.has(key) ? Address.parse(toml.text(key)) : null;
    }

    private static ProcessSpec readMember(TomlFile toml) {
        toml.only("name", "role", "partition", "address", "zone", "client_address", "fix", "http", "metrics");
        boolean orders = toml.text("role").equals(Enrolment.ORDER_ROLE);
        Role role = orders
                ? Role.FUNDS
                : Arrays.stream(Role.values())
                        .filter(candidate -> Words.of(candidate).equals(toml.text("role")))
                        .findFirst()
                        .orElseThrow(() -> new CommandException("unknown role " + toml.text("role")));
        Address address = Address.parse(toml.text("address"));
        return new ProcessSpec(
                toml.text("name"),
                role,
                address,
                orders ? ClusterSpec.ORDER : role == Role.FUNDS ? toml.count("partition") : 0,
                optionalAddress(toml, "client_address"),
                toml.has("zone") ? toml.text("zone") : address.host(),
                new Endpoints(
                        optionalAddress(toml, "fix"), optionalAddress(toml, "http"), optionalAddress(toml, "metrics")));
    }
}
