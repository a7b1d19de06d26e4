package dev.marisol.services.availability;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.services.protocol.Refusal;
import java.util.Arrays;
import java.util.Map;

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

  /** Returns the shared instance for {@code refusal}. */
  public static RefusalException of(Refusal refusal) {
    return requireNonNull(INSTANCES.get(refusal));
  }

  Refusal getRefusal() {
    return refusal;
  }
}
