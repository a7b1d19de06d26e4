package dev.marisol.services.availability;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.SeatSnapshot;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Carries a {@link Refusal} from a loader through the library's cache to the reply. */
public final class RefusalException extends ShedException {
  private static final long serialVersionUID = 1;

  private static final Map<Refusal, RefusalException> INSTANCES =
      Arrays.stream(Refusal.values())
          .collect(toUnmodifiableMap(refusal -> refusal, RefusalException::new));

  private final Refusal refusal;

  private RefusalException(Refusal refusal) {
    super(ShedReason.QUEUE_DELAY);
    this.refusal = refusal;
  }

  /** Completes {@code load} with {@code reply}, an {@link SeatSnapshot} or a {@link Refusal}. */
  public static void completeLoad(CompletableFuture<SeatSnapshot> load, Message reply) {
    if (reply instanceof SeatSnapshot value) {
      load.complete(value);
    } else {
      load.completeExceptionally(
          INSTANCES.get(reply instanceof Refusal refusal ? refusal : Refusal.UNAVAILABLE));
    }
  }

  Refusal getRefusal() {
    return refusal;
  }
}
