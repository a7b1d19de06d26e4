package dev.marisol.controls.servlet;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProblemWriterTest {
  @AutoClose("stop")
  private final Server server = new Server();

  /** Jetty's reset restores the cookie of a new session, and no other. */
  @Test
  void discardBodyKeepsEachCookieOnce() throws Exception {
    ServletContextHandler handler = new ServletContextHandler(ServletContextHandler.SESSIONS);
    handler.addServlet(
        new HttpServlet() {
          @Override
          protected void doGet(HttpServletRequest request, HttpServletResponse response) {
            response.addCookie(new Cookie("remember-me", "rotated"));
            request.getSession();
            ProblemWriter.discardBody(response);
          }
        },
        "/");
    LocalConnector connector = new LocalConnector(server);
    server.addConnector(connector);
    server.setHandler(handler);
    server.start();

    assertThat(connector.getResponse("GET / HTTP/1.0\r\n\r\n"))
        .containsOnlyOnce("remember-me=rotated")
        .containsOnlyOnce("JSESSIONID=")
        .containsOnlyOnce("Date:");
  }
}
