package kestrel.cli.trial;

import kestrel.bench.fleet.Generator;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.DirOption;
import kestrel.platform.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Sends a share of the traffic of a bench that runs on another machine.")
public final class GenerateCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--join", required = true, paramLabel = "HOST:PORT", description = "The bench's --listen address.")
    String join = "";

    @Mixin
    StandbyOption standby = new StandbyOption();

    @Override
    public void run() {
        Address director = Arguments.address("--join", join);
        standby.withTarget(dir.open(), target -> Generator.serve(target, director));
    }
}
