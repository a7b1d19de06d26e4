package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.util.Collection;
import java.util.Enumeration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Pauses a request's permit while its body is read, since a wait for the client is not load. */
class PausingRequest extends HttpServletRequestWrapper {
  /** A call that may wait for the body. */
  @FunctionalInterface
  private interface Read<T, E extends Exception> {
    T read() throws E;
  }

  final Permit permit;
  private @Nullable ServletInputStream stream;
  private @Nullable BufferedReader reader;

  PausingRequest(HttpServletRequest request, Permit permit) {
    super(request);
    this.permit = permit;
  }

  private <T, E extends Exception> T readPaused(Read<T, E> read) throws E {
    permit.pause();
    try {
      return read.read();
    } finally {
      permit.resume();
    }
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    if (stream == null) {
      stream = new PausingStream(super.getInputStream());
    }
    return stream;
  }

  @Override
  public BufferedReader getReader() throws IOException {
    if (reader == null) {
      reader =
          new BufferedReader(
              new FilterReader(super.getReader()) {
                @Override
                public int read(char[] characters, int offset, int length) throws IOException {
                  return readPaused(() -> in.read(characters, offset, length));
                }
              });
    }
    return reader;
  }

  // The container reads a form or a multipart body in the first of the following calls.

  @Override
  public String getParameter(String name) {
    return readPaused(() -> super.getParameter(name));
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    return readPaused(super::getParameterMap);
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return readPaused(super::getParameterNames);
  }

  @Override
  public String[] getParameterValues(String name) {
    return readPaused(() -> super.getParameterValues(name));
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    permit.pause();
    try {
      return super.getParts();
    } finally {
      permit.resume();
    }
  }

  @Override
  public Part getPart(String name) throws IOException, ServletException {
    var unused = getParts();
    return super.getPart(name);
  }

  private final class PausingStream extends ServletInputStream {
    private final ServletInputStream target;

    PausingStream(ServletInputStream target) {
      this.target = target;
    }

    @Override
    public int read() throws IOException {
      return readPaused(target::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return readPaused(() -> target.read(bytes, offset, length));
    }

    @Override
    public int available() throws IOException {
      return target.available();
    }

    @Override
    public void close() throws IOException {
      target.close();
    }

    @Override
    public boolean isFinished() {
      return target.isFinished();
    }

    @Override
    public boolean isReady() {
      return target.isReady();
    }

    /** A body that is read without blocking counts as one wait, until its end. */
    @Override
    public void setReadListener(ReadListener listener) {
      permit.pause();
      target.setReadListener(
          new ReadListener() {
            @Override
            public void onDataAvailable() throws IOException {
              listener.onDataAvailable();
            }

            @Override
            public void onAllDataRead() throws IOException {
              permit.resume();
              listener.onAllDataRead();
            }

            @Override
            public void onError(Throwable failure) {
              listener.onError(failure);
            }
          });
    }
  }
}
