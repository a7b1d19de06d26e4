package dev.marisol.benchmarks;

import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limit.VegasLimit;
import dev.marisol.peers.servlet.NetflixFilter;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** One {@link ServiceType} on Spring Boot and Tomcat. */
@EnableAutoConfiguration
@RestController
public final class BenchmarkServer {
  private static final long COMPUTATION_NANOS = 5_000_000;

  private final ServiceType service;
  private final Semaphore connections;
  private final AtomicInteger inFlightCount = new AtomicInteger();

  BenchmarkServer(@Value("${service}") ServiceType service) {
    this.service = service;
    this.connections = new Semaphore(service.workerCount, /* fair= */ true);
  }

  /** Prints the port, and serves until standard input closes. */
  public static void main(String[] args) throws IOException {
    var application = SpringApplication.run(BenchmarkServer.class, args);
    System.out.println(application.getEnvironment().getProperty("local.server.port"));
    System.in.readAllBytes();
    System.exit(0);
  }

  @Bean
  @ConditionalOnProperty("netflix")
  static FilterRegistrationBean<NetflixFilter> netflixFilter(
      @Value("${netflix}") LimiterType type) {
    var registration =
        new FilterRegistrationBean<>(
            new NetflixFilter(
                type == LimiterType.VEGAS ? VegasLimit.newDefault() : Gradient2Limit.newDefault()));
    registration.addUrlPatterns("/work", "/slow");
    return registration;
  }

  /** Returns {@code id}, for the client to check. */
  @GetMapping("/work")
  String handleRequest(@RequestParam("id") long id, @RequestParam("trigger") boolean isTrigger) {
    switch (service) {
      case POOL -> holdConnection(25);
      case CPU, VIRTUAL_THREADS -> Computation.consumeCpu(COMPUTATION_NANOS);
      case RETROGRADE -> {
        sleepMillis(9.6 * (1 + Math.pow(inFlightCount.incrementAndGet() / 8.0, 3) / 2));
        inFlightCount.decrementAndGet();
      }
      case MIXED -> holdConnection(2);
      case HEAVY_TAILED ->
          holdConnection(
              25 * Math.exp(1.5 * new SplittableRandom(id).nextGaussian() - 1.5 * 1.5 / 2));
      case BURSTS, SLOW_CALLS, LONG_POLLS -> sleepMillis(service.healthyLatencyMillis);
      case LATENCY_SHIFT -> sleepMillis(isTrigger ? 100 : 20);
    }
    return Long.toString(id);
  }

  /** Bypasses every limiter. It warms up the JIT compiler without teaching them a latency. */
  @GetMapping("/healthz")
  String getHealth(@RequestParam("id") long id) {
    return Long.toString(id);
  }

  @GetMapping("/slow")
  String handleSlowRequest(@RequestParam("id") long id) {
    holdConnection(200);
    return Long.toString(id);
  }

  private void holdConnection(double millis) {
    connections.acquireUninterruptibly();
    sleepMillis(millis);
    connections.release();
  }

  private static void sleepMillis(double millis) {
    sleepUntil(System.nanoTime() + (long) (millis * 1e6));
  }

  static void sleepUntil(long endNanos) {
    while (System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
