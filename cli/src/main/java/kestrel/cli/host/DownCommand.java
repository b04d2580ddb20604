package kestrel.cli.host;

import java.util.List;
import kestrel.cli.options.DirOption;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.LocalProcesses;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops the cluster's processes on this machine, and keeps their data.")
public final class DownCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        LocalProcesses processes = new LocalProcesses(folder);
        List<String> running = processes.running(folder.names());
        System.out.println("stopped " + processes.stopAll() + " processes");

        List<String> behind =
                running.stream().filter(ShortArchive.check(folder)).toList();
        if (!behind.isEmpty()) {
            throw new CommandException(String.join(", ", behind)
                    + " could not archive all that follows the last backup, so a restore may stop short; keep the data folders,"
                    + " run kestrel up, and repair the archive or take a new backup. See "
                    + folder.outputFile(behind.getFirst()));
        }
    }
}
