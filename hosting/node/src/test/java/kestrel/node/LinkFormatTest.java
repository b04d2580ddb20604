package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import kestrel.protocol.Release;
import kestrel.protocol.Rulebook;
import org.junit.jupiter.api.Test;

/**
 * Releases whose messages differ must refuse each other's links, or send the new ones only under new rules. So what is written is pinned
 * to the links' version and the latest rulebook.
 */
class LinkFormatTest {
    private static final String[] SPEAKERS = {
        "kestrel.gateway",
        "kestrel.history",
        "kestrel.log",
        "kestrel.node",
        "kestrel.pipeline",
        "kestrel.protocol",
        "kestrel.replication"
    };
    private static final String ENCODER = Encoder.class.getName().replace('.', '/');
    private static final Set<String> WRITES =
            Set.of("u8", "flag", "code", "i32", "i64", "varint", "signed", "raw", "blob", "text", "list");

    @Test
    void noMessageChangesWhileTheVersionStays() throws IOException, ReflectiveOperationException {
        Field version = Class.forName("kestrel.pipeline.mesh.Handshake").getDeclaredField("VERSION");
        version.setAccessible(true);
        Path kept = pinned(version.getInt(null), Rulebook.LATEST);
        List<String> now = describe();
        Path found = Files.write(Path.of("target").resolve(kept.getFileName()), now);
        if (!Files.exists(kept) && Release.THIS.name().endsWith("-SNAPSHOT")) {
            // No release has these versions yet. The first that does fails below, until its messages are pinned.
            Rulebook previous = Rulebook.named(Rulebook.LATEST.version() - 1);
            Path rollsFrom = pinned(version.getInt(null), previous);
            if (Files.exists(rollsFrom)) {
                assertThat(now).startsWith(messageNumbers(rollsFrom));
            } else {
                assertThat(pinned(version.getInt(null) - 1, previous)).exists();
            }
            return;
        }

        assertThat(now)
                .as(
                        "If a message between processes has changed since the last release, put the change behind a"
                                + " new Rulebook, or raise Handshake.VERSION. Then copy %s to %s",
                        found.toAbsolutePath(), kept.toAbsolutePath())
                .containsExactlyElementsOf(Files.exists(kept) ? Files.readAllLines(kept) : List.of());
    }

    private static Path pinned(int linkVersion, Rulebook rules) {
        return Path.of("src/test/resources/link-version-" + linkVersion + "-rules-" + rules.version() + ".txt");
    }

    private static String[] messageNumbers(Path pinned) throws IOException {
        return Files.readAllLines(pinned).stream()
                .filter(line -> line.startsWith("message "))
                .toArray(String[]::new);
    }

    /** The messages' numbers, and then a line for each method that writes fields. Names of methods may change freely. */
    private static List<String> describe() throws IOException {
        List<String> lines = new ArrayList<>();
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages(SPEAKERS)) {
            for (MethodModel method : parse(type).methods()) {
                String writes = writes(method);
                if (!writes.isEmpty()) {
                    lines.add(type.getName().replaceAll("^kestrel\\.|\\$.*", "") + ": " + writes);
                }
            }
        }
        lines.sort(null);
        lines.addAll(
                0,
                Arrays.stream(MessageType.values())
                        .map(type -> "message " + type.ordinal() + ": " + type)
                        .toList());
        return lines;
    }

    private static ClassModel parse(JavaClass type) throws IOException {
        try (InputStream in = type.getSource().orElseThrow().getUri().toURL().openStream()) {
            return ClassFile.of().parse(in.readAllBytes());
        }
    }

    /** The encoder's calls, and those that hand it on, in their order. */
    private static String writes(MethodModel method) {
        return method.code().stream()
                .flatMap(code -> code.elementStream())
                .<String>mapMulti((element, out) -> {
                    if (element instanceof InvokeInstruction call) {
                        String owner = call.owner().asInternalName();
                        String name = call.name().stringValue();
                        if (owner.equals(ENCODER) && WRITES.contains(name)) {
                            out.accept(name);
                        } else if (name.equals("write")
                                && call.type().stringValue().contains(ENCODER)) {
                            out.accept(owner.substring(owner.lastIndexOf('/') + 1));
                        }
                    }
                })
                .collect(Collectors.joining(" "));
    }
}
