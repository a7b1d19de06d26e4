package dev.marisol.controls.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;

/**
 * Makes an asynchronous request obey its {@link ResponseOutcome}. The container's context would
 * expose the unwrapped response after {@code startAsync()}, and complete a shed request as a 200.
 */
record GatedAsyncContext(
    AsyncContext target, ServletResponse gatedResponse, ResponseOutcome outcome)
    implements AsyncContext {
  @Override
  public ServletResponse getResponse() {
    ServletResponse response = target.getResponse();
    return GatedResponse.isGated(response) ? response : gatedResponse;
  }

  @Override
  public void complete() {
    try {
      outcome.endRequest();
    } finally {
      target.complete();
    }
  }

  @Override
  public ServletRequest getRequest() {
    return target.getRequest();
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return target.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    target.dispatch();
  }

  @Override
  public void dispatch(String path) {
    target.dispatch(path);
  }

  @Override
  public void dispatch(ServletContext context, String path) {
    target.dispatch(context, path);
  }

  @Override
  public void start(Runnable task) {
    target.start(task);
  }

  @Override
  public void addListener(AsyncListener listener) {
    target.addListener(listener);
  }

  @Override
  public void addListener(
      AsyncListener listener, ServletRequest request, ServletResponse response) {
    target.addListener(listener, request, response);
  }

  @Override
  public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
    return target.createListener(type);
  }

  @Override
  public void setTimeout(long timeoutMillis) {
    target.setTimeout(timeoutMillis);
  }

  @Override
  public long getTimeout() {
    return target.getTimeout();
  }
}
