package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;

/** Closes the permit of an asynchronous request, however the request ends. */
record ReleaseListener(Permit permit) implements AsyncListener {
  @Override
  public void onComplete(AsyncEvent event) {
    permit.close();
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    permit.close();
  }

  @Override
  public void onError(AsyncEvent event) {
    permit.close();
  }

  /** The container forgets its listeners when a dispatch starts another asynchronous cycle. */
  @Override
  public void onStartAsync(AsyncEvent event) {
    event.getAsyncContext().addListener(this);
  }
}
