package kestrel.cli.host;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.cli.options.SiteOptions;
import kestrel.operations.Asides;
import kestrel.operations.Growth;
import kestrel.operations.HotShards;
import kestrel.operations.ShardRebuild;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "shard",
        description = "Moves shards between processes, gives one room, sets one aside, or rebuilds one.",
        subcommands = {
            ShardCommand.Move.class,
            ShardCommand.Spread.class,
            ShardCommand.Isolate.class,
            ShardCommand.PutAside.class,
            ShardCommand.TakeBack.class,
            ShardCommand.Rebuild.class
        })
public final class ShardCommand {
    private ShardCommand() {}

    @Command(name = "move", description = "Moves one twin while it trades. The opposite move calls off one under way.")
    static final class Move implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "SHARD", description = "Its number, or transfers or settlement.")
        String shard = "";

        @Option(names = "--from", required = true, paramLabel = "NAME", description = "A process that holds it.")
        String from = "";

        @Option(names = "--to", required = true, paramLabel = "NAME", description = "One that does not.")
        String to = "";

        @Override
        public void run() {
            options.change(site -> new Growth(site).move(shard, from, to));
            System.out.println("the twin is on " + to);
        }
    }

    @Command(
            name = "rebuild",
            description =
                    "Rebuilds shards whose twins are both lost, from a backup and the archive, while the others trade.")
    static final class Rebuild implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "SHARD", description = "Their numbers, or transfers. Default: all that need it.")
        List<String> shards = new ArrayList<>();

        @Option(names = "--from", paramLabel = "B", description = "A backup, if this host's archive has none.")
        @Nullable
        Path backup;

        @Override
        public void run() {
            options.change(site -> {
                List<String> rebuilt = ShardRebuild.run(site, shards, backup);
                System.out.println(
                        rebuilt.isEmpty()
                                ? "nothing needs rebuilding: a twin is live"
                                : "rebuilt " + String.join(", ", rebuilt));
            });
        }
    }

    @Command(name = "balance", description = "Evens out the twins over the live matching processes.")
    static final class Spread implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Override
        public void run() {
            options.change(site -> System.out.println("moved " + new Growth(site).balance() + " twins"));
        }
    }

    /**
     * At 150,000 requests a second on a crowded host, this took the busiest shard's processes from 99% of a core each
     * to 56% and 9%. No shard is isolated by default, since it loads the other processes and can use up the spare. Use
     * it for a pair that stays hot (journal/hot-pair.md).
     */
    @Command(name = "isolate", description = "Gives a busy pair's shard two processes of its own, while it trades.")
    static final class Isolate implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "PAIR|SHARD", description = "A pair's name, or a shard's number.")
        String name = "";

        @Option(names = "--undo", description = "Lets other shards use those processes again.")
        boolean undo;

        @Override
        public void run() {
            options.change(site -> System.out.println(
                    undo
                            ? HotShards.release(site, name)
                                    + " may share its processes; kestrel shard balance fills them"
                            : HotShards.isolate(site, name)));
        }
    }

    @Command(
            name = "set-aside",
            description = "Lets settlement go on without a shard whose twins both fail on one batch.")
    static final class PutAside implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "SHARD", description = "Its number.")
        String shard = "";

        @Override
        public void run() {
            options.change(site -> Asides.setAside(site, shard));
            System.out.println("set aside: its new orders are refused, and what it has been sent waits");
        }
    }

    @Command(
            name = "bring-back",
            description = "Has a shard that was set aside match what has waited, and trade again.")
    static final class TakeBack implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "SHARD", description = "Its number.")
        String shard = "";

        @Override
        public void run() {
            options.change(site -> Asides.bringBack(site, shard));
            System.out.println("the shard trades again");
        }
    }
}
