package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A command run in this JVM, with what it printed. */
public record Invocation(String line, int code, String out, String err) {
    /** For arguments without spaces. */
    public static Invocation ofLine(String line) {
        return of(line.split(" ", -1));
    }

    public static Invocation in(Path dir, String command, String... options) {
        return of(Stream.concat(
                        Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--dir=" + dir)), Stream.of(options))
                .toArray(String[]::new));
    }

    /** What it printed, if it succeeded. */
    public String output() {
        assertThat(code).as("%s%n%s%s", line, out, err).isZero();
        return out;
    }

    public static Invocation of(String... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        PrintStream realOut = System.out;
        PrintStream realErr = System.err;
        System.setOut(new PrintStream(out, true, UTF_8));
        System.setErr(new PrintStream(err, true, UTF_8));
        try {
            int code = Main.run(args);
            return new Invocation(String.join(" ", args), code, out.toString(UTF_8), err.toString(UTF_8));
        } finally {
            System.setOut(realOut);
            System.setErr(realErr);
        }
    }
}
