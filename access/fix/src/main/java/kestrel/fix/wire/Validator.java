package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.fix.wire.InvalidField.Fault;
import org.jspecify.annotations.Nullable;

/** Holds a whole message against the standard, including the fields that the venue has no use for. */
public final class Validator {
    /** Tags from here on are for firms to define. */
    private static final int FIRST_PRIVATE_TAG = 5000;

    private static final Dictionary DICTIONARY = Dictionary.FIX_44;

    private enum Section {
        HEADER,
        BODY,
        TRAILER
    }

    private Validator() {}

    /** Throws {@link InvalidField} for the first rule that the message breaks. */
    public static void check(Fields message) {
        message.requireNoDefect();
        String type = message.typeText();
        Layout body = DICTIONARY.body(type);
        if (body == null && !DICTIONARY.isType(type)) {
            throw new InvalidField(FIX44Tags.MsgType, Fault.MSG_TYPE);
        }
        Section reached = Section.HEADER;
        for (int index = 0; index < message.count(); ) {
            int tag = message.tagAt(index);
            Section section = tag >= FIRST_PRIVATE_TAG ? reached : sectionOf(tag);
            if (section.compareTo(reached) < 0) {
                throw new InvalidField(tag, Fault.ORDER);
            }
            reached = section;
            Layout layout = switch (section) {
                case HEADER -> DICTIONARY.header;
                case BODY -> body;
                case TRAILER -> DICTIONARY.trailer;
            };
            index = layout == null ? index + 1 : checkOutsideGroups(message, index, layout);
        }
        DICTIONARY.header.requireFields(message);
        if (body != null) {
            body.requireFields(message);
        }
    }

    private static Section sectionOf(int tag) {
        return DICTIONARY.header.placeOf(tag) != 0
                ? Section.HEADER
                : DICTIONARY.trailer.placeOf(tag) != 0 ? Section.TRAILER : Section.BODY;
    }

    private static int checkOutsideGroups(Fields message, int index, Layout layout) {
        int tag = message.tagAt(index);
        if (DICTIONARY.field(tag) != null) {
            if (layout.placeOf(tag) == 0) {
                throw new InvalidField(tag, Fault.NOT_OF_TYPE);
            }
            boolean framing = tag == FIX44Tags.BeginString || tag == FIX44Tags.BodyLength || tag == FIX44Tags.CheckSum;
            if (framing || message.isRepeated(tag)) {
                throw new InvalidField(tag, Fault.REPEATED);
            }
        }
        return checkField(message, index, layout);
    }

    /** Returns the index after the field, and after the group that it counts. */
    private static int checkField(Fields message, int index, Layout layout) {
        int tag = message.tagAt(index);
        Value value = message.valueAt(index);
        Dictionary.Field field = DICTIONARY.field(tag);
        if (field == null && tag < FIRST_PRIVATE_TAG) {
            throw new InvalidField(tag, Fault.BAD_TAG);
        }
        if (value.isEmpty()) {
            throw new InvalidField(tag, Fault.EMPTY);
        }
        if (field == null) {
            return index + 1;
        }
        Fault fault = faultOf(field, value, message);
        if (fault != null) {
            throw new InvalidField(tag, fault);
        }
        return checkGroup(message, index, field.countsGroup() ? layout.groupCountedBy(tag) : null);
    }

    /** What is wrong with a value that is not empty, or null. */
    static @Nullable Fault faultOf(Dictionary.Field field, Value value, Fields message) {
        if (!field.format().fits(value, message)) {
            return Fault.FORMAT;
        }
        return field.allows(value) ? null : Fault.VALUE;
    }

    private static int checkGroup(Fields message, int countIndex, @Nullable Layout entry) {
        int index = countIndex + 1;
        if (entry == null) {
            return index;
        }
        int entries = 0;
        for (int lastPlace = Integer.MAX_VALUE; index < message.count(); ) {
            int tag = message.tagAt(index);
            int place = entry.placeOf(tag);
            if (place == 0 && tag < FIRST_PRIVATE_TAG) {
                break;
            }
            if (place > Layout.FIRST && place <= lastPlace) {
                throw new InvalidField(tag, place == lastPlace ? Fault.REPEATED : Fault.GROUP_ORDER);
            }
            entries += place == Layout.FIRST ? 1 : 0;
            lastPlace = place == 0 ? lastPlace : place;
            index = checkField(message, index, entry);
        }
        if (entries != Fields.parse(message.valueAt(countIndex))) {
            throw new InvalidField(message.tagAt(countIndex), Fault.GROUP_COUNT);
        }
        return index;
    }
}
