package kestrel.simulator;

import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Lets the simulator run the previous release's nodes, whose classes have the same names but another class loader. It
 * converts values from one release's classes to the other's: records and enums are copied by the names of their parts,
 * and anything else is used through its interface.
 */
record Crossing(ClassLoader from, ClassLoader to) {
    private static final ClassValue<Map<String, Method>> METHODS = new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
            Map<String, Method> byName = new HashMap<>();
            Arrays.stream(type.getMethods())
                    .filter(method -> type.isInterface() || method.getParameterCount() == 0)
                    .forEach(method -> byName.put(method.getName(), method));
            return byName;
        }
    };

    Object carry(Object value) {
        try {
            return switch (value) {
                case List<?> list -> list.stream().map(this::carry).toList();
                case Map<?, ?> map -> copy(map);
                case Object shared when !isOwn(shared.getClass()) -> shared;
                case Enum<?> constant ->
                    counterpart(constant.getDeclaringClass())
                            .getField(constant.name())
                            .get(null);
                case Record record -> copy(record);
                default -> standIn(value);
            };
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("the other release has nothing like " + value, e);
        }
    }

    private @Nullable Object carryNullable(@Nullable Object value) {
        return value == null ? null : carry(value);
    }

    /** Whether each release has a class of its own for this. */
    private static boolean isOwn(Class<?> type) {
        return type.getName().startsWith("kestrel.") && !type.getPackageName().equals(Platform.class.getPackageName());
    }

    private Class<?> counterpart(Class<?> type) throws ClassNotFoundException {
        return Class.forName(type.getName(), false, to);
    }

    private Map<?, ?> copy(Map<?, ?> map) {
        Map<Object, Object> copy = new LinkedHashMap<>();
        map.forEach((key, value) -> copy.put(carry(key), carry(value)));
        return copy;
    }

    /** A part that only the receiving release has is zero or null. */
    private Object copy(Record record) throws ReflectiveOperationException {
        Class<?> type = counterpart(record.getClass());
        RecordComponent[] parts = type.getRecordComponents();
        Class<?>[] types = new Class<?>[parts.length];
        @Nullable Object[] values = new Object[parts.length];
        for (int i = 0; i < parts.length; i++) {
            types[i] = parts[i].getType();
            Method accessor = METHODS.get(record.getClass()).get(parts[i].getName());
            values[i] = accessor == null
                    ? Array.get(Array.newInstance(types[i], 1), 0)
                    : carryNullable(accessor.invoke(record));
        }
        return type.getConstructor(types).newInstance(values);
    }

    private Object standIn(Object value) throws ClassNotFoundException {
        Class<?> face = value.getClass().getInterfaces()[0];
        if (!isOwn(face)) {
            return value;
        }
        Crossing back = new Crossing(to, from);
        return Proxy.newProxyInstance(to, new Class<?>[] {counterpart(face)}, (_, method, arguments) -> {
            if (method.getDeclaringClass() == Object.class) {
                return method.invoke(value, arguments);
            }
            Method real = Objects.requireNonNull(METHODS.get(face).get(method.getName()), method::toString);
            Object[] carried = arguments == null
                    ? new Object[0]
                    : Arrays.stream(arguments).map(back::carry).toArray();
            try {
                return carryNullable(real.invoke(value, carried));
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }
}
