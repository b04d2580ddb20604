package kestrel.fix.wire;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/** FIX 4.4's fields and messages, from QuickFIX/J's stock dictionary, with the few ways in which the venue differs. */
final class Dictionary {
    /** Above every tag of FIX 4.4. */
    static final int TAG_LIMIT = 1000;

    /** The types that the venue acts on. Rejects are left out, since rejecting one could go on for ever. */
    private static final Set<String> SERVED =
            Set.of("0", "1", "2", "4", "5", "A", "D", "F", "G", "H", "i", "Z", "q", "AF");

    static final Dictionary FIX_44 = new Dictionary(read("/FIX44.xml"));

    /**
     * @param codes empty if any value will do
     * @param shortCodes by character, those of them that have only one
     */
    record Field(Format format, List<String> codes, BitSet shortCodes, boolean countsGroup) {
        /** Whether any value will do that is not empty. */
        boolean isFree() {
            return format == Format.TEXT && codes.isEmpty();
        }

        boolean allows(Value value) {
            if (codes.isEmpty() || (value.length() == 1 && shortCodes.get(value.charAt(0)))) {
                return true;
            }
            String text = value.toString();
            return codes.contains(text) || (format == Format.CODES && codes.containsAll(List.of(text.split(" ", -1))));
        }
    }

    final Layout header;
    final Layout trailer;
    private final @Nullable Field[] fields = new Field[TAG_LIMIT];
    private final Map<String, Integer> tags = new HashMap<>();
    private final Map<String, Element> components = new HashMap<>();
    private final Map<String, Layout> bodies = new HashMap<>();
    private final Set<String> types = new HashSet<>();

    private Dictionary(Element root) {
        Map<String, Element> parts = new HashMap<>();
        children(root).forEach(part -> parts.put(part.getTagName(), part));
        children(requireNonNull(parts.get("fields"))).forEach(this::addField);
        children(requireNonNull(parts.get("components")))
                .forEach(component -> components.put(component.getAttribute("name"), component));
        header = fill(new Layout(), requireNonNull(parts.get("header")), true);
        trailer = fill(new Layout(), requireNonNull(parts.get("trailer")), true);
        for (Element message : children(requireNonNull(parts.get("messages")))) {
            String type = message.getAttribute("msgtype");
            types.add(type);
            if (SERVED.contains(type)) {
                bodies.put(type, fill(new Layout(), message, true));
            }
        }
        // The framer has taken these.
        header.makeOptional(FIX44Tags.BeginString, FIX44Tags.BodyLength);
        trailer.makeOptional(FIX44Tags.CheckSum);
        adaptToVenue();
    }

    /** Null if FIX 4.4 has no such tag. */
    @Nullable
    Field field(int tag) {
        return tag < TAG_LIMIT ? fields[tag] : null;
    }

    /** Types that start with U are for private use, and n carries XML. */
    boolean isType(String type) {
        return types.contains(type) || type.startsWith("U") || type.equals("n");
    }

    /** Null for a type that the venue does not act on. */
    @Nullable
    Layout body(String type) {
        return bodies.get(type);
    }

    /** An id is enough to find an order, and any request that can trade or cancel in bulk may have a deadline. */
    private void adaptToVenue() {
        for (String type : List.of("F", "G")) {
            served(type).makeOptional(FIX44Tags.Side, FIX44Tags.OrigClOrdID);
        }
        served("H").makeOptional(FIX44Tags.Side, FIX44Tags.Symbol);
        for (String type : List.of("D", "F", "G", "q")) {
            served(type).add(FIX44Tags.ValidUntilTime, false);
        }
        served("q").add(FIX44Tags.Account, false);
        served("i").add(FIX44Tags.TransactTime, false);
    }

    private Layout served(String type) {
        return requireNonNull(bodies.get(type));
    }

    private void addField(Element field) {
        int tag = Integer.parseInt(field.getAttribute("number"));
        String type = field.getAttribute("type");
        List<String> codes = field.hasAttribute("allowOtherValues") || tag == FIX44Tags.MsgType
                ? List.of()
                : children(field).stream()
                        .map(value -> value.getAttribute("enum"))
                        .toList();
        tags.put(field.getAttribute("name"), tag);
        BitSet shortCodes = new BitSet();
        codes.stream().filter(code -> code.length() == 1).forEach(code -> shortCodes.set(code.charAt(0)));
        fields[tag] = new Field(Format.named(type), codes, shortCodes, type.equals("NUMINGROUP"));
    }

    private Layout fill(Layout layout, Element parent, boolean parentRequired) {
        for (Element member : children(parent)) {
            String name = member.getAttribute("name");
            boolean required = parentRequired && member.getAttribute("required").equals("Y");
            if (member.getTagName().equals("component")) {
                fill(layout, requireNonNull(components.get(name)), required);
                continue;
            }
            int tag = requireNonNull(tags.get(name));
            layout.add(tag, required);
            if (member.getTagName().equals("group")) {
                fill(layout.addGroup(tag), member, false);
            }
        }
        return layout;
    }

    private static List<Element> children(Element parent) {
        List<Element> children = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element element) {
                children.add(element);
            }
        }
        return children;
    }

    private static Element read(String resource) {
        try (InputStream xml = requireNonNull(Dictionary.class.getResourceAsStream(resource), resource)) {
            return DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(xml)
                    .getDocumentElement();
        } catch (IOException | ParserConfigurationException | SAXException e) {
            throw new IllegalStateException("cannot read the FIX dictionary", e);
        }
    }
}
