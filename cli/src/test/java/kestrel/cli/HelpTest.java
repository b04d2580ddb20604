package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

class HelpTest {
    @Test
    void everyCommandAndArgumentIsDescribed() {
        assertThat(commands().toList()).hasSizeGreaterThan(30).allSatisfy(command -> {
            Invocation help = Invocation.of((command.qualifiedName() + " --help").split(" ", -1));
            assertThat(help.code()).isZero();
            assertThat(help.out()).startsWith("Usage: kestrel " + command.qualifiedName());
            assertThat(command.usageMessage().description())
                    .as(command.qualifiedName())
                    .isNotEmpty();
            assertThat(command.args()).allMatch(argument -> argument.description().length > 0);
        });
    }

    @Test
    void theFirstHelpListsEachCommandOnceUnderItsTask() {
        String help = Invocation.of("--help").output();
        assertThat(Commands.all())
                .allSatisfy(command -> assertThat(help).containsOnlyOnce("\n  " + Commands.nameOf(command) + " "));
        assertThat(help)
                .containsSubsequence("Start and stop:", "\n  up ", "Read and check:", "\n  audit ", "Run the market:");
    }

    @Test
    void aMissingArgumentIsNamedInOneLine() {
        commands()
                .filter(command -> !command.subcommands().isEmpty()
                        || command.args().stream().anyMatch(ArgSpec::required))
                .forEach(command -> {
                    Invocation misuse = Invocation.of(command.qualifiedName().split(" ", -1));
                    assertThat(misuse.code()).as(command.qualifiedName()).isEqualTo(2);
                    assertThat(misuse.err())
                            .hasLineCount(1)
                            .contains("Missing", "kestrel " + command.qualifiedName() + " --help");
                });
    }

    @Test
    void theVersionIsTheBuilds() throws IOException {
        Matcher built = Pattern.compile("<version>(.*)</version>").matcher(Files.readString(Path.of("pom.xml")));

        assertThat(built.find()).isTrue();
        assertThat(Invocation.of("--version").output()).isEqualToIgnoringNewLines("kestrel " + built.group(1));
    }

    @Test
    void aMisspeltCommandGetsASuggestion() {
        assertThat(Invocation.of("statment").err()).hasLineCount(1).contains("did you mean statement?");
    }

    private static Stream<CommandSpec> commands() {
        return Commands.all().stream()
                .map(CommandLine::new)
                .flatMap(command -> Stream.concat(Stream.of(command), command.getSubcommands().values().stream()))
                .map(CommandLine::getCommandSpec);
    }
}
