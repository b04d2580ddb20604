package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.protocol.Listing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostFolderTest {
    @Test
    void aGatewaysHostGetsNoKeyToABucket(@TempDir Path files) throws IOException {
        ClusterFolder folder = ClusterFolder.create(
                files.resolve("all"), new ClusterPlan(Layout.SMALL), new Listing(1, 1, List.of(), List.of()));
        FolderEdits.setMembers(
                folder,
                folder.members().stream()
                        .map(process -> process.role() == Role.GATEWAY
                                ? process.movedTo(
                                        new Address(
                                                "127.0.0.2", process.address().port()),
                                        "edge")
                                : process)
                        .toList());
        List<String> withKeys = List.of("archive.toml", "inherited.toml", "witness.toml");
        for (String name : withKeys) {
            Files.createFile(files.resolve("all/credentials", name));
        }

        HostFolder.write(folder, "127.0.0.1", false, files.resolve("core"));
        HostFolder.write(folder, "127.0.0.2", false, files.resolve("edge"));

        assertThat(withKeys).allSatisfy(name -> {
            assertThat(files.resolve("core/credentials", name)).exists();
            assertThat(files.resolve("edge/credentials", name)).doesNotExist();
        });
        ClusterFolder edge = ClusterFolder.open(files.resolve("edge"));
        assertThatThrownBy(() -> new ArchivePlace(edge).openFor(edge.member("matching-0")))
                .hasMessageContaining("packed for gateways alone");
        assertThat(new ArchivePlace(edge).openFor(edge.member("gateway-0")).list(""))
                .isEmpty();
    }
}
