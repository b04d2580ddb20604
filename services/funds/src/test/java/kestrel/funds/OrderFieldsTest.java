package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Fields;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import org.junit.jupiter.api.Test;

class OrderFieldsTest extends Story {
    OrderFieldsTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aFieldThatTheVenueLacksRejectsItsOrderAndNoOther() {
        Request unknown = with(buy(1, BTC_USD, 1, 1), Fields.NONE.with(() -> 99, 1));
        Request misshapen = with(buy(2, BTC_USD, 1, 1), Fields.NONE.with(() -> 0, new byte[] {1}));

        assertThat(answers(unknown, misshapen, buy(3, BTC_USD, 1, 1))).startsWith("unsupported", "unsupported");
        assertThat(openIds()).containsExactly(3L);
    }

    private static Request with(Request request, Fields fields) {
        return request.with(RequestOptions.NONE.withFields(fields));
    }
}
