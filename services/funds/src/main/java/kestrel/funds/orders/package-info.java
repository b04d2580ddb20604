/**
 * Decides orders, cancels and replaces, and keeps the open orders. The usual request is accepted by
 * {@link kestrel.funds.orders.FastPath}. Any other joins the {@link kestrel.funds.orders.RequestQueues}, and is decided by
 * {@link kestrel.funds.orders.Admission}.
 */
@NullMarked
package kestrel.funds.orders;

import org.jspecify.annotations.NullMarked;
