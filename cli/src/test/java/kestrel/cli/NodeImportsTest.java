package kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NodeImportsTest {
    private static final String TEST_TOOLS = "kestrel/(bench|checker|simulator|simworld|witness)/.*";

    @Test
    void aProcessOfTheVenueReachesNoCodeThatTestsIt() throws IOException {
        Map<String, String> reached = reachedFrom("kestrel/cli/host/NodeCommand");
        assertThat(reached).containsKeys("kestrel/funds/FundsMachine", "kestrel/cli/warm/WarmUpNode");
        assertThat(reached.entrySet()).noneMatch(found -> found.getKey().matches(TEST_TOOLS));
    }

    @Test
    void theWarmUpsOwnJvmDoes() throws IOException {
        assertThat(reachedFrom("kestrel/cli/warm/driver/WarmUpDriver").keySet())
                .anyMatch(name -> name.matches(TEST_TOOLS));
    }

    /** Each of the project's classes that this one refers to, however indirectly, with a class that refers to it. */
    private static Map<String, String> reachedFrom(String root) throws IOException {
        Map<String, String> reached = new TreeMap<>(Map.of(root, root));
        ArrayDeque<String> unread = new ArrayDeque<>(List.of(root));
        while (!unread.isEmpty()) {
            String name = unread.remove();
            try (InputStream file = requireNonNull(Main.class.getResourceAsStream("/" + name + ".class"), name)) {
                for (PoolEntry entry : ClassFile.of().parse(file.readAllBytes()).constantPool()) {
                    if (entry instanceof ClassEntry type
                            && type.asInternalName().startsWith("kestrel/")
                            && reached.putIfAbsent(type.asInternalName(), name) == null) {
                        unread.add(type.asInternalName());
                    }
                }
            }
        }
        return reached;
    }
}
