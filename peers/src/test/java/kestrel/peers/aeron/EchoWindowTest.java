package kestrel.peers.aeron;

import static kestrel.peers.aeron.EchoWindow.MESSAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

class EchoWindowTest {
    private final EchoWindow window = new EchoWindow(2);

    private MutableDirectBuffer send(long dueNanos) {
        window.add(dueNanos);
        return write();
    }

    private MutableDirectBuffer write() {
        MutableDirectBuffer message = new ExpandableArrayBuffer(MESSAGE_BYTES);
        window.writeNext(message, 0);
        return message;
    }

    private boolean echo(MutableDirectBuffer message) {
        return window.accept(message, 0, MESSAGE_BYTES);
    }

    @Test
    void aResentMessageIsTimedOnceAndFromWhenItWasFirstDue() {
        assertThat(echo(send(10))).isTrue();
        MutableDirectBuffer lost = send(20);
        MutableDirectBuffer early = send(30);
        assertThat(window.isFull()).isTrue();
        assertThat(echo(early)).isFalse();

        window.resendAll();
        assertThat(echo(write())).isTrue();
        assertThat(window.acceptedDueNanos()).isEqualTo(20);
        assertThat(echo(lost)).isFalse();
        assertThat(echo(write())).isTrue();
        assertThat(window.acceptedDueNanos()).isEqualTo(30);
        assertThat(window.isEmpty()).isTrue();
    }

    @Test
    void aChangedEchoStopsTheRun() {
        MutableDirectBuffer message = send(10);
        message.putByte(MESSAGE_BYTES - 1, (byte) 1);
        assertThatThrownBy(() -> echo(message)).isInstanceOf(IllegalStateException.class);
    }
}
