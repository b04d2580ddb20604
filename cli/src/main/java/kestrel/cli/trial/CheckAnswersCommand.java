package kestrel.cli.trial;

import kestrel.bench.fleet.CheckerHost;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.DirOption;
import kestrel.platform.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "check-answers", description = "Checks a share of the answers of a bench that runs on another machine.")
public final class CheckAnswersCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--join", required = true, paramLabel = "HOST:PORT", description = "The bench's --listen address.")
    String join = "";

    @Override
    public void run() {
        Address director = Arguments.address("--join", join);
        CheckerHost.serve(dir.open(), director);
    }
}
