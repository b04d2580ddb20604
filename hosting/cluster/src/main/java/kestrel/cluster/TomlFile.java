package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.dataformat.toml.TomlFactory;

/** Typed reading of a versioned TOML file. Errors name the file and the key. */
final class TomlFile {
    static final int VERSION = 1;

    private final Map<String, Object> table;

    private TomlFile(Map<String, Object> table) {
        this.table = table;
    }

    static <T> T read(Path file, Function<TomlFile, T> reader) {
        return read(file, VERSION, reader);
    }

    /** Takes every version up to {@code newest}. */
    static <T> T read(Path file, int newest, Function<TomlFile, T> reader) {
        try {
            TomlFile toml = parse(Files.readString(file));
            if (toml.number("version") < 1 || toml.number("version") > newest) {
                throw new CommandException("it has version " + toml.number("version") + ", and this build reads up to "
                        + newest + "; run the later release");
            }
            return reader.apply(toml);
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
            throw new CommandException(file + ": " + line + e.getOriginalMessage(), e);
        } catch (CommandException | IllegalArgumentException e) {
            throw new CommandException(file + ": " + e.getMessage(), e);
        }
    }

    /** Refuses other keys, since a misspelt one would be ignored in silence. */
    TomlFile only(String... known) {
        for (String key : keys()) {
            if (!List.of(known).contains(key)) {
                throw new CommandException("unknown key " + key);
            }
        }
        return this;
    }

    TomlFile without(String key) {
        Map<String, Object> rest = new LinkedHashMap<>(table);
        rest.remove(key);
        return new TomlFile(rest);
    }

    List<String> keys() {
        return List.copyOf(table.keySet());
    }

    boolean has(String key) {
        return table.containsKey(key);
    }

    String text(String key) {
        return value(key, String.class, "text");
    }

    long number(String key) {
        return value(key, Long.class, "a whole number");
    }

    int count(String key) {
        long count = value(key, Long.class, "a count");
        if (count < 0 || count > Integer.MAX_VALUE) {
            throw new CommandException(key + " must be a count");
        }
        return (int) count;
    }

    boolean flag(String key) {
        return value(key, Boolean.class, "true or false");
    }

    TomlFile table(String key) {
        return value(key, TomlFile.class, "a table");
    }

    List<TomlFile> tables(String key) {
        List<?> items = value(key, List.class, "a list of tables");
        if (!items.stream().allMatch(TomlFile.class::isInstance)) {
            throw new CommandException(key + " must be a list of tables");
        }
        return items.stream().map(TomlFile.class::cast).toList();
    }

    private <T> T value(String key, Class<T> type, String kind) {
        Object value = table.get(key);
        if (!type.isInstance(value)) {
            throw new CommandException(key + " must be " + kind);
        }
        return type.cast(value);
    }

    /** From tokens, since Jackson's mapper takes a tenth of a process's start to set up. */
    private static TomlFile parse(String text) {
        try (JsonParser tokens = new TomlFactory().createParser(ObjectReadContext.empty(), text)) {
            return (TomlFile) parse(tokens.nextToken(), tokens);
        }
    }

    /** A value of a kind that no key takes is kept as its token. */
    private static Object parse(JsonToken first, JsonParser tokens) {
        return switch (first) {
            case START_OBJECT -> {
                Map<String, Object> table = new LinkedHashMap<>();
                for (String key; (key = tokens.nextName()) != null; ) {
                    table.put(key, parse(tokens.nextToken(), tokens));
                }
                yield new TomlFile(table);
            }
            case START_ARRAY -> {
                List<Object> items = new ArrayList<>();
                for (JsonToken next; (next = tokens.nextToken()) != JsonToken.END_ARRAY; ) {
                    items.add(parse(next, tokens));
                }
                yield items;
            }
            case VALUE_STRING -> tokens.getString();
            case VALUE_TRUE, VALUE_FALSE -> tokens.getBooleanValue();
            case VALUE_NUMBER_INT ->
                tokens.getBigIntegerValue().bitLength() < Long.SIZE ? (Object) tokens.getLongValue() : first;
            default -> first;
        };
    }
}
