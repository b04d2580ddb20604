package kestrel.cluster;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Command lines for other JVMs of the release that this one runs. */
public final class JavaCommand {
    private static final String CACHE = "kestrel.cache";

    /**
     * From Java 22 on, the jar of zstd binds 56 functions through the foreign function API, which is a quarter of the cost of a start. Its classes
     * for earlier versions call the same library through JNI (journal/restart-cost.md).
     */
    private static final String JNI_FOR_ZSTD = "-Djdk.util.jar.version=21";

    private JavaCommand() {}

    /** The start-up cache that the launcher found. */
    public static Optional<String> cache() {
        return Optional.ofNullable(System.getProperty(CACHE)).filter(path -> !path.isEmpty());
    }

    public static List<String> of(List<String> options, Optional<String> cache, String mainClass) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        cache.ifPresent(path -> command.add("-XX:AOTCache=" + path));
        cache().ifPresent(path -> command.add("-D" + CACHE + "=" + path));
        command.addAll(options);
        command.addAll(
                List.of("--enable-native-access=ALL-UNNAMED", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"));
        command.add(JNI_FOR_ZSTD);
        command.addAll(List.of("-cp", classPath(), mainClass));
        return command;
    }

    public static boolean isOnPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
    }

    public static List<String> usersOptions() {
        return Stream.of(
                        System.getenv().getOrDefault("KESTREL_JAVA_OPTIONS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .toList();
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
