package kestrel.peers.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import java.io.File;
import java.nio.file.Path;
import kestrel.peers.Jvm;
import kestrel.peers.Trial;
import kestrel.peers.aeron.Setup.Port;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.NoOpLock;

/** One member's process: media driver, archive, consensus module and the echo. Its arguments are a trial and its id. */
public final class Member {
    private static final String LOCAL_CONTROL = "aeron:ipc?term-length=1m";

    private Member() {}

    public static void main(String[] args) throws InterruptedException {
        Jvm.endWithParent();
        Trial trial = Trial.parse(args[0]);
        int id = Integer.parseInt(args[1]);
        Setup setup = new Setup(trial);
        Path folder = trial.disk().resolve("member-" + id);
        File clusterFolder = folder.resolve("cluster").toFile();
        ErrorHandler errors = error -> System.err.println("aeron member " + id + ": " + error);

        MediaDriver.Context driver = setup.driver(id).errorHandler(errors);
        Archive.Context archive = new Archive.Context()
                .archiveDir(folder.resolve("archive").toFile())
                .controlChannel("aeron:udp?term-length=1m|endpoint=" + setup.endpoint(id, Port.ARCHIVE))
                .localControlChannel(LOCAL_CONTROL)
                .replicationChannel(Setup.ANY_PORT)
                .archiveClientContext(new AeronArchive.Context().controlResponseChannel(Setup.ANY_PORT))
                .recorderIdleStrategySupplier(setup::onPath)
                .errorHandler(errors);
        AeronArchive.Context archiveClient = new AeronArchive.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .lock(NoOpLock.INSTANCE)
                .controlRequestChannel(LOCAL_CONTROL)
                .controlResponseChannel(LOCAL_CONTROL);
        ConsensusModule.Context consensus = new ConsensusModule.Context()
                .clusterMemberId(id)
                .clusterMembers(setup.members())
                .clusterDir(clusterFolder)
                .archiveContext(archiveClient.clone())
                .replicationChannel(Setup.ANY_PORT)
                .idleStrategySupplier(setup::onPath)
                .errorHandler(errors);
        ClusteredServiceContainer.Context service = new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .clusterDir(clusterFolder)
                .archiveContext(archiveClient.clone())
                .clusteredService(new EchoService())
                .idleStrategySupplier(setup::onPath)
                .errorHandler(errors);
        try (var _ = ClusteredMediaDriver.launch(driver, archive, consensus);
                var _ = ClusteredServiceContainer.launch(service)) {
            Thread.sleep(Long.MAX_VALUE);
        }
    }
}
