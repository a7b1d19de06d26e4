package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ReleasingProxy;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Closes the permit of an asynchronous request when its work ends. After a timeout or a disconnect
 * the container completes the request while the work still runs. Its end is then the application's
 * next use of the {@link AsyncContext}, that of {@link AdmissionFilter#BLOCKING_WORK_ATTRIBUTE}, or
 * the gate's timeout for abandoned work.
 */
final class AdmittedRequest extends PausingRequest implements AsyncListener {
  private static final int TOO_MANY_REQUESTS = 429;

  private final WorkerGate gate;
  private final HttpServletResponse response;
  private final @Nullable ResponseOutcome outcome;
  private final IdentityHashMap<AsyncContext, AsyncContext> proxies = new IdentityHashMap<>(2);
  private volatile boolean isAbandoned;
  private volatile boolean isComplete;
  private volatile @Nullable CompletionStage<?> workEnd;

  AdmittedRequest(
      HttpServletRequest request, HttpServletResponse response, WorkerGate gate, Permit permit) {
    super(request, permit);
    this.response = response;
    this.outcome = ResponseOutcome.find(request);
    this.gate = gate;
  }

  /** Releases the permit. A shed or a 429 is no sample of the work, and a 5xx is a failure. */
  void releasePermit() {
    int status = response.getStatus();
    if (status == TOO_MANY_REQUESTS || (outcome != null && outcome.record.getReason() != null)) {
      permit.discard();
    } else if (status >= HttpServletResponse.SC_INTERNAL_SERVER_ERROR) {
      permit.closeAsFailure();
    } else {
      permit.close();
    }
  }

  /**
   * Releases the permit after an asynchronous dispatch has thrown {@code failure}. The container
   * reports that like a disconnect, but the work has ended, unless a timeout or an error came
   * first.
   */
  void recordDispatchFailure(Exception failure) {
    if (isAbandoned) {
      return;
    }
    if (ShedException.findReason(failure) != null) {
      permit.discard();
    } else {
      permit.closeAsFailure();
    }
  }

  @Override
  public AsyncContext startAsync() {
    return beginCycle(super.startAsync());
  }

  @Override
  public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
    return beginCycle(super.startAsync(request, response));
  }

  private AsyncContext beginCycle(AsyncContext context) {
    if (outcome != null) {
      outcome.record.markAsynchronous();
    }
    return wrapContext(context);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return wrapContext(super.getAsyncContext());
  }

  @Override
  public void onComplete(AsyncEvent event) {
    isComplete = true;
    if (isAbandoned) {
      gate.abandonPermit(permit);
      CompletionStage<?> end = workEnd;
      if (end != null) {
        var unused = end.thenRun(permit::close);
      }
    } else {
      releasePermit();
    }
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    markAbandoned();
  }

  @Override
  public void onError(AsyncEvent event) {
    markAbandoned();
  }

  private void markAbandoned() {
    if (getAttribute(AdmissionFilter.BLOCKING_WORK_ATTRIBUTE) instanceof CompletionStage<?> end) {
      workEnd = end;
    }
    isAbandoned = true;
  }

  /** The container forgets its listeners when a dispatch starts another asynchronous cycle. */
  @Override
  public void onStartAsync(AsyncEvent event) {
    event.getAsyncContext().addListener(this);
  }

  /** Returns one proxy for each context, since applications keep them in sets. */
  private synchronized AsyncContext wrapContext(AsyncContext context) {
    return proxies.computeIfAbsent(
        context,
        target ->
            ReleasingProxy.create(
                AsyncContext.class,
                outcome == null ? target : new GatedAsyncContext(target, response, outcome),
                permit,
                methodName -> isComplete,
                argument ->
                    argument instanceof AsyncListener listener
                        ? new ProxyingListener(listener, target)
                        : argument));
  }

  /** Gives a listener's events the proxy that it was added to. */
  private final class ProxyingListener implements AsyncListener {
    private final AsyncListener listener;
    private final AsyncContext context;

    ProxyingListener(AsyncListener listener, AsyncContext context) {
      this.listener = listener;
      this.context = context;
    }

    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      listener.onComplete(wrapEvent(event));
    }

    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      listener.onTimeout(wrapEvent(event));
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      listener.onError(wrapEvent(event));
    }

    /** The new cycle's context need not come from this request. */
    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      listener.onStartAsync(event);
    }

    private AsyncEvent wrapEvent(AsyncEvent event) {
      return new AsyncEvent(
          wrapContext(context),
          event.getSuppliedRequest(),
          event.getSuppliedResponse(),
          event.getThrowable());
    }
  }
}
