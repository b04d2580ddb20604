package kestrel.fix.wire;

import java.util.Arrays;
import kestrel.client.Markets;
import kestrel.protocol.TextIds;
import org.jspecify.annotations.Nullable;

/**
 * The {@link UsualMessage}s that a connection has waiting in a row. They are parsed and their names are hashed before the first is acted
 * on, so that the session can fetch all their rows at once. A thread has one, which is valid during one reading of one connection.
 */
public final class UsualRun {
    private static final int MAX_MESSAGES = 24;

    private final UsualMessage[] messages = new UsualMessage[MAX_MESSAGES];
    private final TextIds.Hasher hasher = new TextIds.Hasher();
    private final Symbols symbols = new Symbols();
    private final Parser parser;
    private int size;
    private int taken;

    UsualRun(Parser parser) {
        this.parser = parser;
        Arrays.setAll(messages, _ -> new UsualMessage());
    }

    public void clear() {
        size = 0;
        taken = 0;
    }

    public boolean hasNext() {
        return taken < size;
    }

    /** Looks at up to so many of the framer's next messages, and takes none from it. Returns whether the first is usual. */
    public boolean fill(Framer framer, Shapes shapes, int most) {
        clear();
        for (int at = framer.position(); size < Math.min(most, MAX_MESSAGES); size++) {
            int end = framer.endOfPlain(at);
            if (end == at || !parser.parseUsual(framer.array(), at, end, shapes, messages[size])) {
                break;
            }
            messages[size].end = end;
            at = end;
        }
        for (int index = 0; index < size; index++) {
            messages[index].hashNames(hasher);
        }
        return size > 0;
    }

    public int size() {
        return size;
    }

    public UsualMessage get(int index) {
        return messages[index];
    }

    /** The framer's next message. The caller must then {@link Framer#pass} it, or take it from the framer. */
    public UsualMessage next() {
        return messages[taken++];
    }

    /** Null unless these markets list the message's Symbol. Valid until the next call. */
    public Symbols.@Nullable Market marketOf(UsualMessage message, Markets markets) {
        return symbols.find(message.value(UsualMessage.SYMBOL), markets);
    }
}
