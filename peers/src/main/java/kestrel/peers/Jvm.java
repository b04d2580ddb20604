package kestrel.peers;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import kestrel.bench.Summary;

/** How a peer's processes start and end. */
public final class Jvm {
    /** Enough young space that collections are rare, touched beforehand so that page faults are not timed. */
    private static final List<String> OPTIONS = List.of(
            "-XX:+UseParallelGC",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:-UsePerfData",
            "-XX:MetaspaceSize=256m",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
            "-Dagrona.disable.bounds.checks=true");

    private Jvm() {}

    public static List<String> command(Class<?> main, List<String> options, Trial trial, String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(OPTIONS);
        command.addAll(options);
        command.add("-Djava.io.tmpdir=" + trial.disk());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName(), trial.json()));
        command.addAll(List.of(arguments));
        return command;
    }

    /** Standard input is a pipe from the parent, so it closes however the parent dies. */
    public static void endWithParent() {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // A broken pipe means the same as a closed one.
            }
            Runtime.getRuntime().halt(1);
        });
    }

    /** Prints a run's summary as {@code kestrel bench --json} does, then exits whatever threads the peer has left. */
    public static void report(Callable<Summary> run) {
        endWithParent();
        int status = 1;
        try {
            System.out.println(run.call().json());
            status = 0;
        } catch (Throwable e) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }
}
