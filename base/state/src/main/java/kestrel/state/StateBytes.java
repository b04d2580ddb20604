package kestrel.state;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.protocol.Encoder;

/** All that a snapshot of a machine would hold, for comparing two small states. Taking it disturbs no snapshot that is under way. */
public final class StateBytes {
    private final Map<String, Object> parts = new TreeMap<>();

    public StateBytes(Memory memory) {
        Encoder counters = new Encoder();
        memory.copyNow(
                counters,
                (array, page, words, offset) -> parts.put(
                        "page " + page + " of array " + array,
                        LongBuffer.wrap(Arrays.copyOfRange(words, offset, offset + LongArray.PAGE_WORDS))));
        parts.put("the tables' counters", HexFormat.of().formatHex(counters.toArray()));
    }

    public StateBytes(Memory memory, StateMachine machine) {
        this(memory);
        Encoder saved = new Encoder();
        machine.save(saved);
        parts.put("the state outside the memory", HexFormat.of().formatHex(saved.toArray()));
    }

    /** Names the parts that differ. */
    public List<String> differencesFrom(StateBytes other) {
        return Stream.concat(parts.keySet().stream(), other.parts.keySet().stream())
                .distinct()
                .filter(part -> !Objects.equals(parts.get(part), other.parts.get(part)))
                .toList();
    }
}
