package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ReleasingProxy;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;

/**
 * Closes the permit of an asynchronous request when its work ends. After a timeout or a disconnect
 * the container completes the request while the work still runs. Its end is then the application's
 * next use of the {@link AsyncContext}, or the gate's timeout for abandoned work.
 */
final class AdmittedRequest extends HttpServletRequestWrapper implements AsyncListener {
  private final WorkerGate gate;
  private final Permit permit;
  private volatile boolean isAbandoned;
  private volatile boolean isComplete;

  AdmittedRequest(HttpServletRequest request, WorkerGate gate, Permit permit) {
    super(request);
    this.gate = gate;
    this.permit = permit;
  }

  @Override
  public AsyncContext startAsync() {
    return wrapContext(super.startAsync());
  }

  @Override
  public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
    return wrapContext(super.startAsync(request, response));
  }

  @Override
  public void onComplete(AsyncEvent event) {
    isComplete = true;
    if (isAbandoned) {
      gate.abandonPermit(permit);
    } else {
      permit.close();
    }
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    isAbandoned = true;
  }

  @Override
  public void onError(AsyncEvent event) {
    isAbandoned = true;
  }

  /** The container forgets its listeners when a dispatch starts another asynchronous cycle. */
  @Override
  public void onStartAsync(AsyncEvent event) {
    event.getAsyncContext().addListener(this);
  }

  private AsyncContext wrapContext(AsyncContext context) {
    return ReleasingProxy.create(AsyncContext.class, context, permit, methodName -> isComplete);
  }
}
