package dev.marisol.controls.client;

/**
 * One control on a call. A {@link ClientStack} lists them in order.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
@FunctionalInterface
public interface CallFilter<Q, R> {
  /** Passes {@code call} to {@code next} any number of times. {@code listener} gets one reply. */
  void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next);
}
