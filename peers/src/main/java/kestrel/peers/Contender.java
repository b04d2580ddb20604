package kestrel.peers;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.peers.aeron.EchoRun;
import kestrel.peers.exchangecore.ExchangeCoreRun;
import kestrel.protocol.Words;

/** A system to measure. Each is a command that ends by printing the JSON of {@code kestrel bench}. */
enum Contender {
    KESTREL(130),
    AERON(3 * 128),
    EXCHANGE_CORE(60);

    /** Roughly what all copies together write for a message. */
    final int diskBytesPerMessage;

    Contender(int diskBytesPerMessage) {
        this.diskBytesPerMessage = diskBytesPerMessage;
    }

    ProcessBuilder command(Trial trial, Path kestrel, List<String> kestrelOptions) {
        return switch (this) {
            case KESTREL -> kestrel(trial, kestrel, kestrelOptions);
            case AERON -> new ProcessBuilder(Jvm.command(EchoRun.class, EchoRun.JVM_OPTIONS, trial));
            case EXCHANGE_CORE ->
                new ProcessBuilder(Jvm.command(ExchangeCoreRun.class, ExchangeCoreRun.jvmOptions(), trial));
        };
    }

    private static ProcessBuilder kestrel(Trial trial, Path launcher, List<String> options) {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(
                trial.killLeader()
                        ? List.of("chaos", "kill-funds-leader")
                        : List.of("bench", "--seconds=" + trial.seconds()));
        command.addAll(List.of(
                "--json",
                "--ramp",
                "--check-later",
                "--workload=" + trial.workload(),
                "--rate=" + trial.rate(),
                "--warmup=" + trial.warmUpSeconds(),
                "--seed=" + trial.seed(),
                "--accounts=" + trial.accounts(),
                "--base-port=" + trial.basePort()));
        if (trial.spin()) {
            command.add("--spin");
        }
        command.addAll(options);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment()
                .merge("KESTREL_JAVA_OPTIONS", "-Djava.io.tmpdir=" + trial.disk(), (old, own) -> old + " " + own);
        return builder;
    }

    @Override
    public String toString() {
        return Words.of(this).replace('_', '-');
    }
}
