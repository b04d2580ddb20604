package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The Java client that OpenAPI Generator makes of a description, as a firm would. It is compiled here, and so is used by reflection. */
final class GeneratedClient implements AutoCloseable {
    private static final String PACKAGE = "org.openapitools.client.";
    private static final Pattern WORD_START = Pattern.compile("_(.)");

    private final URLClassLoader loader;
    private final Object mapper;
    private final Object api;

    /** The generator's jar also has the Jackson that its clients use. */
    GeneratedClient(Path generator, JsonNode description, Path folder, String url, String authorization)
            throws IOException, InterruptedException, ReflectiveOperationException {
        Path classes = compile(generator, generate(generator, description, folder));
        loader = new URLClassLoader(
                new URL[] {classes.toUri().toURL(), generator.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
        Object client = loader.loadClass(PACKAGE + "ApiClient").getConstructor().newInstance();
        mapper = invoke(client, "getObjectMapper");
        Consumer<HttpRequest.Builder> signIn = request -> request.header("Authorization", authorization);
        invoke(client, "setRequestInterceptor", signIn);
        invoke(client, "updateBaseUri", url);
        api = loader.loadClass(PACKAGE + "api.DefaultApi")
                .getConstructor(client.getClass())
                .newInstance(client);
    }

    /**
     * Makes a call, and returns the object that the client has read, as JSON again.
     *
     * @param arguments the body, or for a GET the query's fields
     */
    JsonNode call(String operationId, boolean hasBody, JsonNode arguments) throws ReflectiveOperationException {
        String name = operationId.equals("new") ? "callNew" : camelCase(operationId);
        Method method = Stream.of(api.getClass().getMethods())
                .filter(each -> each.getName().equals(name)
                        && !List.of(each.getParameterTypes()).contains(Map.class))
                .findAny()
                .orElseThrow();
        List<@Nullable Object> values = new ArrayList<>();
        for (Parameter parameter : method.getParameters()) {
            JsonNode value = hasBody && values.isEmpty()
                    ? arguments
                    : arguments
                            .propertyStream()
                            .filter(field ->
                                    !hasBody && camelCase(field.getKey()).equals(parameter.getName()))
                            .map(Map.Entry::getValue)
                            .findAny()
                            .orElse(null);
            values.add(value == null ? null : read(value, parameter.getParameterizedType()));
        }
        return write(method.invoke(api, values.toArray()));
    }

    /** What is left of a message once the client has read it into its class for a schema. */
    JsonNode reread(JsonNode message, String schema) throws ReflectiveOperationException {
        return write(read(message, loader.loadClass(PACKAGE + "model." + schema)));
    }

    @Override
    public void close() throws IOException {
        loader.close();
    }

    private Object read(JsonNode value, Type type) throws ReflectiveOperationException {
        return invoke(mapper, "readValue", value.toString(), invoke(mapper, "constructType", type));
    }

    private JsonNode write(Object model) throws ReflectiveOperationException {
        return Jsons.parse((String) invoke(mapper, "writeValueAsString", model));
    }

    private static Path generate(Path generator, JsonNode description, Path folder)
            throws IOException, InterruptedException {
        Path file = Files.writeString(folder.resolve("openapi.json"), description.toString());
        Path output = folder.resolve("generator.out");
        String options = "library=native,openApiNullable=false";
        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-XX:TieredStopAtLevel=1",
                        "-jar",
                        generator.toString(),
                        "generate",
                        "-g",
                        "java",
                        "-p",
                        options,
                        "-i",
                        file.toString(),
                        "-o",
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        assertThat(process.waitFor()).as(Files.readString(output)).isZero();
        Path sources = folder.resolve("src/main/java");
        // The one thing that the client's own build would fetch, and that the generator's jar lacks.
        Files.writeString(
                sources.resolve("Generated.java"),
                "package javax.annotation; public @interface Generated { String value(); String date(); String comments(); }");
        return sources;
    }

    private static Path compile(Path generator, Path sources) throws IOException {
        Path classes = sources.resolveSibling("classes");
        List<String> arguments = new ArrayList<>(
                List.of("-parameters", "-proc:none", "-cp", generator.toString(), "-d", classes.toString()));
        try (Stream<Path> files = Files.walk(sources)) {
            files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(arguments::add);
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int code = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(code).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        return classes;
    }

    private static Object invoke(Object target, String name, Object... arguments) throws ReflectiveOperationException {
        for (Method method : target.getClass().getMethods()) {
            Class<?>[] types = method.getParameterTypes();
            if (method.getName().equals(name)
                    && types.length == arguments.length
                    && IntStream.range(0, types.length).allMatch(i -> types[i].isInstance(arguments[i]))) {
                return Objects.requireNonNullElse(method.invoke(target, arguments), target);
            }
        }
        throw new NoSuchMethodException(name);
    }

    private static String camelCase(String words) {
        return WORD_START.matcher(words).replaceAll(start -> start.group(1).toUpperCase(Locale.ROOT));
    }
}
