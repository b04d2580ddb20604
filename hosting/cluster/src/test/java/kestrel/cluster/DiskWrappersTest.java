package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import kestrel.platform.Disk;
import kestrel.protocol.Listing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWrappersTest {
    @Test
    void aFreshListingOfAProcessesArchiveReachesTheStorage(@TempDir Path path) {
        ClusterFolder folder =
                ClusterFolder.create(path, new ClusterPlan(Layout.SMALL), new Listing(1, 1, List.of(), List.of()));
        Disk namesTheCall = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, _) -> List.of(method.getName()));

        Disk owned = new OwnedDisk(namesTheCall, new ArchiveOwner(folder, namesTheCall));

        assertThat(owned.listAfresh("ended")).containsExactly("listAfresh");
    }
}
