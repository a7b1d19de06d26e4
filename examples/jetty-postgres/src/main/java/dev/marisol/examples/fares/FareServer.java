package dev.marisol.examples.fares;

import com.zaxxer.hikari.HikariDataSource;
import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.servlet.AdmissionFilter;
import jakarta.servlet.DispatcherType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** An ordinary service: Jetty and HikariCP with their default settings. It prints its URL. */
public final class FareServer {
  private FareServer() {}

  /** Takes {@code off} or {@code on}, and reads the database address from {@code JDBC_URL}. */
  public static void main(String[] args) throws Exception {
    if (args.length != 1 || !List.of("off", "on").contains(args[0])) {
      throw new IllegalArgumentException("expected off or on, got " + List.of(args));
    }
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(System.getenv("JDBC_URL"));
    pool.getConnection().close();

    ServletContextHandler handler = new ServletContextHandler();
    handler.addServlet(new FareServlet(pool), "/fare");
    if (args[0].equals("on")) {
      addControls(handler, pool.getMaximumPoolSize());
    }

    Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server.setHandler(handler);
    server.start();
    System.out.println(server.getURI());
  }

  /** The only difference between the two runs. */
  private static void addControls(ServletContextHandler handler, int poolSize) {
    WorkerGate gate = new WorkerGate(poolSize);
    AdmissionFilter filter = new AdmissionFilter(gate, new ContextHeaders(Duration.ofSeconds(1)));
    handler.addFilter(filter, "/*", EnumSet.of(DispatcherType.REQUEST));
  }
}
