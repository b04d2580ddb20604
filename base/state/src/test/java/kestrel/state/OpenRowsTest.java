package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class OpenRowsTest {
    @Test
    void aSnapshotHasARowAsItWasAlthoughItWasOpenWhenThatBegan() {
        Memory memory = new Memory();
        LongArray array = memory.newArray();
        OpenRows open = memory.keepOpen(array);
        LongArray.setField(open.edit(0), 0, 1);

        Capture capture = memory.startCapture(new Encoder());
        LongArray.setField(open.edit(0), 0, 2);
        List<Long> saved = new ArrayList<>();
        capture.sweep((_, _, words, offset) -> saved.add(words[offset]));

        assertThat(saved).containsExactly(1L);
        assertThat(array.get(0)).isEqualTo(2);
    }
}
