package kestrel.cluster;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.platform.Address;
import kestrel.protocol.Words;

/**
 * What {@code cluster.toml} holds: the processes and their settings. The listing, keys and placement are not here,
 * since only the funds log may change them.
 *
 * @param test whether generated money and traffic may be sent to the cluster
 */
public record ClusterFile(boolean test, boolean spin, int shards, Map<String, Long> tuning, List<Member> members) {
    public ClusterFile {
        if (members.stream().map(Member::name).distinct().count() < members.size()) {
            throw new CommandException("two processes have the same name");
        }
    }

    static ClusterFile read(Path file) {
        return TomlFile.read(file, toml -> {
            toml.only("version", "test", "spin", "shards", "tuning", "process");
            Map<String, Long> tuning = new LinkedHashMap<>();
            TomlFile settings = toml.table("tuning");
            settings.keys().forEach(key -> tuning.put(key, settings.number(key)));
            return new ClusterFile(
                    toml.flag("test"),
                    toml.flag("spin"),
                    toml.count("shards"),
                    tuning,
                    toml.tables("process").stream().map(ClusterFile::readMember).toList());
        });
    }

    /** Every value has been checked to need no escaping. */
    String toml() {
        StringBuilder toml = new StringBuilder("""
                # A Kestrel cluster. Every host needs the same copy of this file.
                version = %s
                test = %s
                spin = %s
                shards = %s

                [tuning]
                """.formatted(TomlFile.VERSION, test, spin, shards));
        tuning.forEach((key, value) -> toml.append(key + " = " + value + "\n"));
        for (Member member : members) {
            toml.append("\n[[process]]\nname = \"" + member.name() + "\"\n");
            toml.append("role = \"" + Words.of(member.role()) + "\"\n");
            if (member.role() == Role.FUNDS) {
                toml.append("partition = " + member.partition() + "\n");
            }
            toml.append("address = \"" + member.address() + "\"\n");
            if (member.clientAddress() != null) {
                toml.append("client_address = \"" + member.clientAddress() + "\"\n");
            }
        }
        return toml.toString();
    }

    private static Member readMember(TomlFile toml) {
        toml.only("name", "role", "partition", "address", "client_address");
        Role role = Arrays.stream(Role.values())
                .filter(candidate -> Words.of(candidate).equals(toml.text("role")))
                .findFirst()
                .orElseThrow(() -> new CommandException("unknown role " + toml.text("role")));
        return new Member(
                toml.text("name"),
                role,
                role == Role.FUNDS ? toml.count("partition") : 0,
                Address.parse(toml.text("address")),
                toml.has("client_address") ? Address.parse(toml.text("client_address")) : null);
    }
}
