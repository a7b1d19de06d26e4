package dev.marisol.controls.grpc;

import io.grpc.CallCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the unpaid attempts of one call from being sent. gRPC cannot cancel a single attempt, but
 * it asks the call's credentials before each one, and waits for their answer. Thread-safe.
 */
final class AttemptBarrier extends CallCredentials {
  private final @Nullable CallCredentials credentials;
  private final List<MetadataApplier> withheldAttempts = new ArrayList<>();
  private int allowedCount;
  private boolean isFinished;

  /** Stays false on a channel that creates no stream tracers, such as Armeria's. */
  private boolean isTraced;

  /** Allowed attempts get the metadata of {@code credentials}. */
  AttemptBarrier(@Nullable CallCredentials credentials) {
    this.credentials = credentials;
  }

  synchronized void allowAttempt() {
    isTraced = true;
    allowedCount++;
  }

  @Override
  public void applyRequestMetadata(RequestInfo info, Executor executor, MetadataApplier applier) {
    if (!tryStartAttempt(applier)) {
      failAttemptsIfFinished();
    } else if (credentials == null) {
      applier.apply(new Metadata());
    } else {
      credentials.applyRequestMetadata(info, executor, applier);
    }
  }

  /** A transport does not shut down while an attempt waits for its credentials. */
  void finishCall() {
    synchronized (this) {
      isFinished = true;
    }
    failAttemptsIfFinished();
  }

  private synchronized boolean tryStartAttempt(MetadataApplier applier) {
    if (!isTraced) {
      return true;
    }
    if (allowedCount == 0) {
      withheldAttempts.add(applier);
      return false;
    }
    allowedCount--;
    return true;
  }

  private void failAttemptsIfFinished() {
    List<MetadataApplier> attempts;
    synchronized (this) {
      if (!isFinished) {
        return;
      }
      attempts = List.copyOf(withheldAttempts);
      withheldAttempts.clear();
    }
    attempts.forEach(applier -> applier.fail(Status.CANCELLED));
  }
}
