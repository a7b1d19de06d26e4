package dev.marisol.services.availability;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.SeatSnapshot;
import java.util.concurrent.CompletableFuture;

/** Carries a {@link Refusal} from a loader through the library's cache to the reply. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  private RefusalException(Refusal refusal) {
    super(refusal.name(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.refusal = refusal;
  }

  /** Completes {@code load} with {@code reply}, an {@link SeatSnapshot} or a {@link Refusal}. */
  public static void completeLoad(CompletableFuture<SeatSnapshot> load, Message reply) {
    if (reply instanceof SeatSnapshot value) {
      load.complete(value);
    } else {
      load.completeExceptionally(
          new RefusalException(reply instanceof Refusal refusal ? refusal : Refusal.UNAVAILABLE));
    }
  }

  Refusal getRefusal() {
    return refusal;
  }
}
