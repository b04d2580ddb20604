package kestrel.cli.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.ProgressTimeout;
import kestrel.audit.RemoteCluster;
import kestrel.cli.options.DirOption;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.SecretFile;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Secrets;
import kestrel.protocol.Encoder;
import kestrel.replication.site.StandbyHas;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "secret",
        description = "Changes the cluster's secret in two steps, while it runs.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {SecretCommand.Add.class, SecretCommand.Retire.class})
public final class SecretCommand {
    /** Processes look at the file every second. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final String STANDBY = "standby-";

    private SecretCommand() {}

    @Command(name = "add", description = "Makes a new secret, which holds beside the old one.")
    static final class Add implements Runnable {
        @Mixin
        DirOption dir = new DirOption();

        @Override
        public void run() {
            SecretFile file = SecretFile.of(dir.open());
            file.add();
            System.out.println("copy " + file.path() + " to every host, and then run kestrel secret retire");
        }
    }

    @Command(name = "retire", description = "Drops the old secret, once every process has the new one.")
    static final class Retire implements Runnable {
        @Mixin
        DirOption dir = new DirOption();

        @Option(
                names = "--without",
                paramLabel = "NAME",
                split = ",",
                description = "Processes that are down, and need not answer.")
        List<String> without = List.of();

        @Override
        public void run() {
            ClusterFolder folder = dir.open();
            SecretFile file = SecretFile.of(folder);
            Secrets both = file.read();
            if (both.previous() == null) {
                throw new CommandException("there is only one secret; run kestrel secret add first");
            }
            Secrets newest = new Secrets(both.newest(), null, both.origin(), both.signing());
            requireKnown(folder.spec().with(newest));
            file.write(newest);
            System.out.println("copy " + file.path() + " to every host; each then refuses the old secret");
        }

        private void requireKnown(ClusterSpec spec) {
            try (RemoteCluster remote = new RemoteCluster(spec)) {
                ProgressTimeout patience = new ProgressTimeout(PATIENCE);
                List<String> silent;
                do {
                    silent = remote.inspect(inspector -> inspector.spec().processes()).stream()
                            .map(ProcessSpec::name)
                            .filter(name -> !without.contains(name)
                                    && remote.call(name, MessageType.ECHO, new Encoder(), _ -> name)
                                            .isEmpty())
                            .toList();
                } while (!silent.isEmpty() && patience.waitMore(silent));
                if (!silent.isEmpty()) {
                    throw new CommandException("these do not answer to the new secret: " + String.join(",", silent)
                            + "; copy the file to their hosts, or name those that are down with --without");
                }
                ClusterSurvey survey = remote.survey();
                if (survey.wiring().venue().sites().hasStandby() && !survey.isOfStandby()) {
                    requireKnownToStandby(remote, spec.members(0));
                }
            }
        }

        /** A standby's members have the same names. */
        private void requireKnownToStandby(RemoteCluster remote, List<String> members) {
            List<String> lacking =
                    new ArrayList<>(members.stream().map(STANDBY::concat).toList());
            lacking.removeAll(without);
            ProgressTimeout patience = new ProgressTimeout(PATIENCE);
            do {
                members.stream()
                        .filter(member -> !without.contains(member))
                        .flatMap(member ->
                                remote
                                        .call(member, MessageType.ASK_STANDBY_HAS, new Encoder(), StandbyHas::read)
                                        .stream())
                        .flatMap(has -> has.newestSecret().stream())
                        .forEach(index -> lacking.remove(STANDBY + members.get(index)));
            } while (!lacking.isEmpty() && patience.waitMore(lacking.size()));
            if (!lacking.isEmpty()) {
                throw new CommandException(
                        "these do not follow with the new secret: " + String.join(",", lacking)
                                + "; copy the file to their hosts as credentials/followed-secret.toml, or name those that are down with --without");
            }
        }
    }
}
