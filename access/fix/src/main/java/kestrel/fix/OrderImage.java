package kestrel.fix;

import kestrel.protocol.Conditions;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.OrderType;
import kestrel.protocol.Request;

/** What an {@link OrderState} holds, in an object that is reused, so that an event reaches its report and its row without garbage. */
final class OrderImage {
    /** Empty for an order that is known by its number. */
    final ClOrdId label = new ClOrdId();

    long price;
    long total;
    long filled;
    long filledValue;
    Conditions conditions = Conditions.NONE;

    OrderImage set(OrderState state) {
        label.set(state.label());
        return setAllButLabel(state);
    }

    OrderImage setAllButLabel(OrderState state) {
        return setAllButLabel(state.price(), state.total(), state.filled(), state.filledValue(), state.conditions());
    }

    OrderImage set(OrderImage other) {
        label.set(other.label);
        return setAllButLabel(other.price, other.total, other.filled, other.filledValue, other.conditions);
    }

    /** As {@link OrderState#ofNew}, for an order that arrives. */
    OrderImage setNew(Request order) {
        label.set(order.label());
        return setAllButLabel(
                order.price,
                order.quantity,
                order.get(OrderField.FILLED_LOTS),
                order.get(OrderField.FILLED_VALUE),
                order.conditions());
    }

    /** As {@link OrderState#stored}. */
    void setStored(long newPrice, long newTotal, long newFilled, long last) {
        boolean isUnfilled = newFilled == 0;
        setAllButLabel(
                newPrice,
                newTotal,
                newFilled,
                isUnfilled ? 0 : last,
                isUnfilled ? Conditions.ofStop(last) : Conditions.NONE);
    }

    OrderState toState() {
        return new OrderState(label.toString(), price, total, filled, filledValue, conditions);
    }

    boolean isSameAs(OrderImage other) {
        return price == other.price
                && total == other.total
                && filled == other.filled
                && filledValue == other.filledValue
                && conditions.equals(other.conditions)
                && label.isSameAs(other.label);
    }

    /** See {@link OrderState#valueOrStopPrice()}. */
    long valueOrStopPrice() {
        return OrderState.valueOrStopPrice(filledValue, conditions);
    }

    OrderType type() {
        return OrderState.typeOf(price, conditions);
    }

    private OrderImage setAllButLabel(long newPrice, long newTotal, long newFilled, long value, Conditions others) {
        price = newPrice;
        total = newTotal;
        filled = newFilled;
        filledValue = value;
        conditions = others;
        return this;
    }
}
