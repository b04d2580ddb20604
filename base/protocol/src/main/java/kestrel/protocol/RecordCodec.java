package kestrel.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Writes and reads a public record as its components in order, so that a cold message is declared once. It reflects, so it is
 * not for hot paths. The order of a stored record's components is its format, and must stay.
 *
 * <p>An {@code int} is a count and a {@code long} a varint, unless marked {@link Signed} or {@link Fixed}. A string is a text, an
 * enum a code, and a list its items after their count. Another record is its own public {@code write} and {@code read} if it has
 * them, and otherwise its components.
 */
public final class RecordCodec {
    /** A zigzag varint. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.RECORD_COMPONENT)
    public @interface Signed {}

    /** Eight bytes, for a {@code long} that is seldom small. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.RECORD_COMPONENT)
    public @interface Fixed {}

    private record Codec(BiConsumer<Object, Encoder> writer, Function<Decoder, Object> reader) {}

    private interface Reflective {
        Object call() throws ReflectiveOperationException;
    }

    private static final ClassValue<Codec> OF_RECORDS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return ofComponents(type);
        }
    };

    private RecordCodec() {}

    public static void write(Object record, Encoder out) {
        OF_RECORDS.get(record.getClass()).writer.accept(record, out);
    }

    public static <T> T read(Class<T> type, Decoder in) {
        return type.cast(OF_RECORDS.get(type).reader.apply(in));
    }

    private static Codec ofComponents(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> canonical = (Constructor<?>) reflect(() -> type.getConstructor(types));
        List<Codec> codecs =
                Arrays.stream(components).map(RecordCodec::ofComponent).toList();
        return new Codec((record, out) -> codecs.forEach(codec -> codec.writer.accept(record, out)), in -> {
            Object[] values = new Object[codecs.size()];
            Arrays.setAll(values, i -> codecs.get(i).reader.apply(in));
            return reflect(() -> canonical.newInstance(values));
        });
    }

    /** Its writer takes the whole record. */
    private static Codec ofComponent(RecordComponent component) {
        Codec codec;
        if (component.isAnnotationPresent(Fixed.class)) {
            codec = new Codec((value, out) -> out.i64((long) value), Decoder::i64);
        } else if (!component.isAnnotationPresent(Signed.class)) {
            codec = of(component.getGenericType());
        } else if (component.getType() == int.class) {
            codec = new Codec((value, out) -> out.signed((int) value), in -> (int) in.signed());
        } else {
            codec = new Codec((value, out) -> out.signed((long) value), Decoder::signed);
        }
        Method accessor = component.getAccessor();
        return new Codec(
                (record, out) -> codec.writer.accept(reflect(() -> accessor.invoke(record)), out), codec.reader);
    }

    private static Codec of(Type type) {
        return switch (type) {
            case ParameterizedType list
            when list.getRawType() == List.class -> {
                Codec item = of(list.getActualTypeArguments()[0]);
                yield new Codec(
                        (items, out) -> out.list((List<?>) items, item.writer::accept), in -> in.list(item.reader));
            }
            case Class<?> c
            when c == int.class || c == Integer.class ->
                new Codec((value, out) -> out.varint((int) value), Decoder::count);
            case Class<?> c
            when c == long.class || c == Long.class ->
                new Codec((value, out) -> out.varint((long) value), Decoder::varint);
            case Class<?> c
            when c == boolean.class -> new Codec((value, out) -> out.flag((boolean) value), Decoder::flag);
            case Class<?> c
            when c == String.class -> new Codec((value, out) -> out.text((String) value), Decoder::text);
            case Class<?> c when c.isEnum() -> ofEnum((Enum<?>[]) c.getEnumConstants());
            case Class<?> c when c.isRecord() -> ofRecord(c);
            default -> throw new IllegalArgumentException("no encoding is defined for " + type);
        };
    }

    private static Codec ofEnum(Enum<?>[] constants) {
        boolean isOpen = constants[constants.length - 1].name().equals("OTHER");
        return new Codec(
                (value, out) -> out.code((Enum<?>) value), in -> isOpen ? in.openCode(constants) : in.code(constants));
    }

    private static Codec ofRecord(Class<?> type) {
        Method write;
        Method read;
        try {
            write = type.getMethod("write", Encoder.class);
            read = type.getMethod("read", Decoder.class);
        } catch (NoSuchMethodException _) {
            return OF_RECORDS.get(type);
        }
        return new Codec(
                (value, out) -> reflect(() -> write.invoke(value, out)), in -> reflect(() -> read.invoke(null, in)));
    }

    /** What the record's own code throws, such as a {@link MalformedException}, passes as it is. */
    private static Object reflect(Reflective action) {
        try {
            return action.call();
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("a record that is encoded must be public", e);
        }
    }
}
