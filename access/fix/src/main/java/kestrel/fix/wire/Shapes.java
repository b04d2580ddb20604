package kestrel.fix.wire;

import static java.util.Objects.requireNonNullElse;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import kestrel.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Parses and validates one connection's orders, cancels and replaces in a single pass.
 *
 * <p>A message's <em>shape</em> is its tags in order, with its type and its groups' counts. Whether a message is valid depends only on
 * its shape, and on each value by itself. An engine uses few shapes, so those that the {@link Validator} has passed are kept, in a
 * tree with a node for each field. A later message of a known shape needs only its values checked. Any other, and any with a doubtful
 * value, is left to the {@link Parser} and the validator, which words every Reject.
 */
public final class Shapes {
    /** Enough for a few dozen shapes, in about 16 KiB. A connection that uses more starts the tree again. */
    static final int MAX_NODES = 256;

    private static final class Node {
        /** The bytes with which the field must start, from the lowest, and which bits of eight bytes they take. */
        final long opening;

        final long mask;
        final int tag;
        final int valueOffset;

        /** Null for a firm's private tag. */
        final Dictionary.@Nullable Field field;

        /** See {@link UsualMessage#partOf}. */
        final int part;

        /** For a field that has no part: the only values with which it changes nothing, or none if any will do. */
        final List<String> idleValues;

        /** Whether its value can be anything but empty. */
        final boolean isFree;

        /** The first of the fields that may come next. */
        @Nullable
        Node next;

        /** Another field that may stand in this one's place. */
        @Nullable
        Node alternative;

        boolean endsMessage;

        Node(char type, int tag, byte[] opening) {
            this.tag = tag;
            this.opening = Bytes.getLong(Arrays.copyOf(opening, Long.BYTES), 0);
            mask = -1L >>> ((Long.BYTES - opening.length) * Byte.SIZE);
            valueOffset = Integer.toString(tag).length() + 1;
            field = Dictionary.FIX_44.field(tag);
            part = UsualMessage.partOf(type, tag);
            idleValues = requireNonNullElse(Support.idleValues(type, tag), List.of());
            isFree = idleValues.isEmpty() && (field == null || field.isFree() || tag == FIX44Tags.MsgType);
        }

        /** For a field that has no part. */
        boolean isIdleWith(Value value, Fields scratch) {
            boolean isListed = idleValues.isEmpty();
            for (int i = 0; !isListed && i < idleValues.size(); i++) {
                isListed = value.is(idleValues.get(i));
            }
            return isListed && (field == null || Validator.faultOf(field, value, scratch) == null);
        }
    }

    private final Node root = new Node(Fields.LONG_TYPE, 0, new byte[Long.BYTES]);
    private int nodes;

    /** As {@link Validator#check}, which a message that this has parsed is spared. */
    public void check(Fields message) {
        if (!message.isValidated()) {
            Validator.check(message);
            learn(message);
        }
    }

    /** Takes the fields from MsgType up to the checksum. Returns whether it has added them all, and found the message valid. */
    boolean parse(byte[] bytes, int from, int to, Fields into) {
        Node node = root;
        for (int at = from; at < to; ) {
            node = next(node, Bytes.getLong(bytes, at));
            if (node == null) {
                return false;
            }
            int start = at + node.valueOffset;
            int end = Parser.endOfField(bytes, start);
            Value value = into.add(node.tag);
            value.wrap(bytes, start, end);
            if (end == start
                    || end - start > Wire.MAX_VALUE_BYTES
                    || (node.field != null && Validator.faultOf(node.field, value, into) != null)) {
                return false;
            }
            at = end + 1;
        }
        return node.endsMessage;
    }

    /** The same for a message that may be usual. Returns whether it is. The last two arguments are scratch space. */
    boolean parseUsual(byte[] bytes, int from, int to, UsualMessage into, Value value, Fields scratch) {
        into.begin(bytes, (char) bytes[from + "35=".length()]);
        Node node = root;
        for (int at = from; at < to; ) {
            node = next(node, Bytes.getLong(bytes, at));
            if (node == null || node.part == UsualMessage.UNUSUAL) {
                return false;
            }
            int start = at + node.valueOffset;
            int end = Parser.endOfField(bytes, start);
            if (end == start || end - start > Wire.MAX_VALUE_BYTES) {
                return false;
            } else if (node.part != UsualMessage.NO_PART) {
                if (!into.add(node.part, start, end)) {
                    return false;
                }
            } else if (!node.isFree) {
                value.wrap(bytes, start, end);
                if (!node.isIdleWith(value, scratch)) {
                    return false;
                }
            }
            at = end + 1;
        }
        return node.endsMessage;
    }

    /** The field after this one that starts with these bytes, or null. */
    private static @Nullable Node next(Node before, long eight) {
        Node node = before.next;
        while (node != null && (eight & node.mask) != node.opening) {
            node = node.alternative;
        }
        return node;
    }

    int nodes() {
        return nodes;
    }

    private void learn(Fields valid) {
        if (!isLearnable(valid)) {
            return;
        }
        if (nodes + valid.count() > MAX_NODES) {
            root.next = null;
            nodes = 0;
        }
        Node node = root;
        for (int index = 0; index < valid.count(); index++) {
            node = follow(node, new Node(valid.type(), valid.tagAt(index), openingOf(valid, index)));
        }
        node.endsMessage = true;
    }

    private Node follow(Node parent, Node wanted) {
        for (Node known = parent.next; known != null; known = known.alternative) {
            if (known.opening == wanted.opening) {
                return known;
            }
        }
        wanted.alternative = parent.next;
        parent.next = wanted;
        nodes++;
        return wanted;
    }

    /** A data field may hold a delimiter, so where it ends depends on another field's value. */
    private static boolean isLearnable(Fields message) {
        char type = message.type();
        boolean learnable = type == FIX44MsgTypes.NewOrderSingle
                || type == FIX44MsgTypes.OrderCancelRequest
                || type == FIX44MsgTypes.OrderCancelReplaceRequest;
        for (int index = 0; learnable && index < message.count(); index++) {
            learnable = Parser.lengthTagOf(message.tagAt(index)) == 0 && openingOf(message, index).length <= Long.BYTES;
        }
        return learnable;
    }

    /** The tag and its equals sign, or the whole field if its value is part of the shape. */
    private static byte[] openingOf(Fields message, int index) {
        int tag = message.tagAt(index);
        Dictionary.Field field = Dictionary.FIX_44.field(tag);
        boolean isOfShape = tag == FIX44Tags.MsgType || (field != null && field.countsGroup());
        return (tag + "=" + (isOfShape ? message.valueAt(index) + "\u0001" : "")).getBytes(StandardCharsets.ISO_8859_1);
    }
}
