package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Request;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

class WindowTest {
    @Test
    void keepsWhatIsOpenWhenItShrinksAfterABacklog() {
        Window window = new Window(ClientOptions.MAX_WINDOW);
        Request request = new Request().cancel(1, 2, 0, 1);
        int backlog = 20_000;
        for (long number = 1; number <= 200_000; number++) {
            assertThat(window.add(request, -number)).isTrue();
            for (long old = number == backlog ? 1 : number - 9; number >= backlog && old <= number - 9; old++) {
                Window.Slot slot = Objects.requireNonNull(window.unanswered(old));
                assertThat(slot.tag).isEqualTo(-old);
                window.close(slot);
            }
        }

        assertThat(window.capacity()).isLessThan(backlog);
        assertThat(window.openSlots()).hasSize(9);
    }

    @Test
    void agreesWithAPlainMapThroughGrowthAndCheckpoints() {
        Random random = new Random(1);
        Window window = new Window(16);
        Map<Long, Long> tags = new TreeMap<>();
        for (int round = 0; round < 20_000; round++) {
            long number = window.nextNumber();
            if (tags.size() < 16 && window.add(new Request().cancel(1, number, 0, 1), -number)) {
                tags.put(number, -number);
            }
            long picked = new ArrayList<>(tags.keySet()).get(random.nextInt(tags.size()));
            Window.Slot slot = Objects.requireNonNull(window.find(picked));
            assertThat(slot.tag).isEqualTo(tags.get(picked));
            assertThat(slot.state == Window.State.UNANSWERED && picked <= window.answeredUpTo())
                    .isFalse();
            if (random.nextInt(3) > 0) {
                slot.state = Window.State.ACCEPTED;
            } else {
                window.close(slot);
                tags.remove(picked);
                assertThat(window.find(picked)).isNull();
            }
            if (round % 500 == 0) {
                Encoder saved = new Encoder();
                window.write(saved);
                window = new Window(16);
                window.restore(new Decoder().wrap(saved), true);
            }
            assertThat(window.open()).isEqualTo(tags.size());
        }
        assertThat(window.nextNumber()).isGreaterThan(1000);
    }

    @Test
    void aDamagedCheckpointIsRefused() {
        byte[] bytes = Checkpoint.of(new Checkpoint.Contents(7, new ReportCursor(2), List.of(), false, List.of()))
                .toBytes();
        assertThat(Checkpoint.fromBytes(bytes).open((_, _) -> fail()).session()).isEqualTo(7);
        bytes[3] ^= 1;
        assertThatThrownBy(() -> Checkpoint.fromBytes(bytes)).isInstanceOf(MalformedException.class);
    }
}
