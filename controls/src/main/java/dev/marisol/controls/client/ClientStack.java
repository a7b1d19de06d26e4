package dev.marisol.controls.client;

import dev.marisol.controls.routing.Health;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a client from filters, of which the first added sees a call first.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class ClientStack<Q, R> {
  private final List<CallFilter<Q, R>> filters;

  /** Creates a stack without filters. Stacks are immutable. */
  public ClientStack() {
    this(List.of());
  }

  private ClientStack(List<CallFilter<Q, R>> filters) {
    this.filters = filters;
  }

  /** Returns this stack followed by {@code filter}, or this stack if {@code filter} is null. */
  public ClientStack<Q, R> add(@Nullable CallFilter<Q, R> filter) {
    if (filter == null) {
      return this;
    }
    List<CallFilter<Q, R>> extended = new ArrayList<>(filters);
    extended.add(filter);
    return new ClientStack<>(extended);
  }

  /** Returns {@code transport} behind the filters. */
  public Client<Q, R> build(Client<Q, R> transport) {
    Client<Q, R> client = transport;
    for (int index = filters.size() - 1; index >= 0; index--) {
      client = new FilteredClient<>(filters.get(index), client, transport);
    }
    return client;
  }

  private record FilteredClient<Q, R>(
      CallFilter<Q, R> filter, Client<Q, R> next, Client<Q, R> transport) implements Client<Q, R> {
    @Override
    public void sendCall(Call<Q> call, ReplyListener<R> listener) {
      filter.filterCall(call, listener, next);
    }

    @Override
    public Health getHealth() {
      return transport.getHealth();
    }

    @Override
    public long getRoundTripNanos() {
      return transport.getRoundTripNanos();
    }

    @Override
    public long getBacklogNanos() {
      return transport.getBacklogNanos();
    }
  }
}
