package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the application's response if the request's {@link ShedRecord} says so. All dispatches
 * and filters of a request share one. Thread-safe.
 */
final class ResponseOutcome implements AsyncListener {
  private static final String ATTRIBUTE = ResponseOutcome.class.getName();
  private static final Set<String> READ_ONLY_METHODS = Set.of("GET", "HEAD");

  final ShedRecord record = new ShedRecord();
  private final HttpServletRequest request;

  /** Not that of a {@link GatedResponse}, which a container replaces during an include. */
  private final HttpServletResponse original;

  private final ShedResponder responder;

  /** Whether the replacement is sent, or the container may have recycled the response. */
  private boolean isFinished;

  private volatile boolean isDispatching;
  private volatile boolean isListening;

  /** The thread of a dispatch that is between a {@link CompletionFilter}'s end and its own. */
  private volatile @Nullable Thread unwindingThread;

  private ResponseOutcome(
      HttpServletRequest request, HttpServletResponse response, ShedResponder responder) {
    this.request = request;
    this.original = response;
    this.responder = responder;
    if (READ_ONLY_METHODS.contains(request.getMethod())) {
      record.markReadOnly();
    }
  }

  /** Returns the outcome of {@code request}, or null if no filter has admitted it. */
  static @Nullable ResponseOutcome find(ServletRequest request) {
    return request.getAttribute(ATTRIBUTE) instanceof ResponseOutcome outcome ? outcome : null;
  }

  /**
   * Returns the outcome of {@code request}, which the first filter creates. Returns null for the
   * include of an ungated page, since an include cannot set the status.
   */
  static @Nullable ResponseOutcome findOrCreate(
      HttpServletRequest request, HttpServletResponse response, ShedResponder responder) {
    ResponseOutcome outcome = find(request);
    if (outcome == null && request.getDispatcherType() != DispatcherType.INCLUDE) {
      outcome = new ResponseOutcome(request, response, responder);
      request.setAttribute(ATTRIBUTE, outcome);
    }
    return outcome;
  }

  /** Begins a dispatch and returns true, unless one is already inside an outer filter. */
  boolean tryBeginDispatch(DispatcherType type) {
    if (isDispatching || type == DispatcherType.INCLUDE) {
      return false;
    }
    isDispatching = true;
    if (type == DispatcherType.ASYNC) {
      // The asynchronous handler has produced its result.
      record.markResponseCommitted();
    }
    return true;
  }

  /** Records that this thread has left the {@link CompletionFilter}. */
  void beginUnwinding() {
    unwindingThread = Thread.currentThread();
  }

  /** Returns whether this thread runs a filter outside the {@link CompletionFilter}, after it. */
  boolean isUnwinding() {
    return Thread.currentThread().equals(unwindingThread);
  }

  /** Ends the request, unless it is asynchronous: its workers may then still clear a shed. */
  void endDispatch() {
    isDispatching = false;
    unwindingThread = null;
    if (!request.isAsyncStarted()) {
      endRequest();
      return;
    }
    if (!isListening) {
      isListening = true;
      request.getAsyncContext().addListener(this);
    }
  }

  /** Sends the replacement, if there is one. Tasks that outlive the request are not shed. */
  void endRequest() {
    record.markExecuted();
    var unused = isReplaced();
  }

  /**
   * Returns whether the application's output must be dropped, which is final. It then sends the
   * replacement at once, because a forward or an asynchronous request may end the response before
   * the filter runs again.
   */
  boolean isReplaced() {
    ShedReason reason = record.confirmShed();
    if (reason != null) {
      sendReplacement(reason);
    }
    return reason != null;
  }

  /** Synchronized, so that no other thread ends the request while this one writes. */
  private synchronized void sendReplacement(ShedReason reason) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    if (original.isCommitted()) {
      // The application bypassed the wrapper. The exception aborts its incomplete response.
      throw new ShedException(reason);
    }
    try {
      ProblemWriter.discardBody(original);
      if (record.isExecuted()) {
        // Tomcat closes the connection after a 500 or a 503, but not after a 504.
        ProblemWriter.writeProblem(
            original, HttpServletResponse.SC_GATEWAY_TIMEOUT, "outcome_unknown", reason.getName());
      } else {
        responder.sendResponse(request, original, reason);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void onComplete(AsyncEvent event) {
    isFinished = true;
    record.markExecuted();
  }

  @Override
  public void onTimeout(AsyncEvent event) {}

  @Override
  public void onError(AsyncEvent event) {}

  /** The container forgets its listeners when a dispatch starts another asynchronous cycle. */
  @Override
  public void onStartAsync(AsyncEvent event) {
    isListening = false;
  }
}
