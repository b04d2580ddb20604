package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class FieldsTest {
    @Test
    void aBadFieldFailsOnlyItsOwnOperationWhichKeepsItsId() {
        byte[] json = "[{'id':1},{'colour':'red','id':2},{'price':{'a':[1]},'id':3},{'id':4}]"
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8);
        List<Fields> all = Fields.parse(json, json.length, true);

        assertThat(all).extracting(fields -> fields.raw(Field.ID)).containsExactly("1", "2", "3", "4");
        all.getFirst().requireWellFormed();
        all.getLast().requireWellFormed();
        assertThatThrownBy(all.get(1)::requireWellFormed).hasMessage("unknown field colour");
        assertThatThrownBy(all.get(2)::requireWellFormed).hasMessage("price must be a string or a number");
    }
}
