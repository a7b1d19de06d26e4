package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.apache.coyote.AbstractProtocol;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.security.web.DefaultSecurityFilterChain;
import org.springframework.security.web.FilterChainProxy;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.CrossOrigin;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.cors.CorsConfiguration;
import org.springframework.web.cors.UrlBasedCorsConfigurationSource;
import org.springframework.web.filter.CorsFilter;
import org.springframework.web.servlet.config.annotation.CorsRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** The starter leaves features of Spring Boot working. A request with a timeout of 0 is shed. */
@Timeout(60)
class SpringIntegrationTest {
  private static final String ORIGIN = "https://shop.example";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static ConfigurableApplicationContext application;

  @EnableAutoConfiguration
  @RestController
  static class Application implements WebMvcConfigurer {
    @GetMapping("/callable")
    Callable<Long> getTimeoutNanos() {
      return () -> RequestContext.getCurrent().deadline().getTimeoutNanos();
    }

    @CrossOrigin(ORIGIN)
    @GetMapping("/annotated")
    void getAnnotated() {}

    @GetMapping({"/mapped", "/filtered", "/secured", "/private"})
    void getOther() {}

    @Override
    public void addCorsMappings(CorsRegistry registry) {
      registry.addMapping("/mapped").allowedOrigins(ORIGIN);
    }

    @Bean
    CorsFilter corsFilter() {
      return createCorsFilter("/filtered");
    }

    /** Forbids every origin, but is mapped to other URLs than those of the tests. */
    @Bean
    FilterRegistrationBean<CorsFilter> adminCorsFilter() {
      var registration =
          new FilterRegistrationBean<>(new CorsFilter(request -> new CorsConfiguration()));
      registration.setName("adminCorsFilter");
      registration.addUrlPatterns("/admin/*", "*.admin", "/sec");
      return registration;
    }

    /** What {@code HttpSecurity.cors} builds from an inline policy. */
    @Bean
    SecurityFilterChain securityFilterChain() {
      return new DefaultSecurityFilterChain(
          request -> request.getRequestURI().equals("/secured"), createCorsFilter("/**"));
    }

    @Bean
    FilterChainProxy securityFilter(SecurityFilterChain chain) {
      return new FilterChainProxy(chain);
    }

    private static CorsFilter createCorsFilter(String pattern) {
      CorsConfiguration policy = new CorsConfiguration();
      policy.addAllowedOrigin(ORIGIN);
      policy.addAllowedMethod("GET");
      UrlBasedCorsConfigurationSource source = new UrlBasedCorsConfigurationSource();
      source.registerCorsConfiguration(pattern, policy);
      return new CorsFilter(source);
    }
  }

  @BeforeAll
  static void startApplication() {
    application =
        new SpringApplicationBuilder(Application.class)
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.shutdown=immediate",
                "server.tomcat.threads.max=37",
                "management.endpoints.web.base-path=/",
                "management.endpoint.health.group.live.include=ping",
                "management.endpoint.health.group.live.additional-path=server:/alive",
                "spring.task.execution.pool.core-size=1",
                "spring.main.banner-mode=off",
                "logging.level.root=off")
            .run();
  }

  @AfterAll
  static void stopApplication() {
    application.close();
  }

  /** It is the meter {@code tomcat.threads.config.max}, whose MBeans a JVM can enable only once. */
  @Test
  void tomcatReportsItsMaximumThreadCount() {
    var protocol =
        (AbstractProtocol<?>) application.getBean(TomcatQueueTimer.class).findHandlers().get(0);

    assertThat(protocol.getExecutor()).isInstanceOf(TomcatQueueTimer.TimedPool.class);
    assertThat(protocol.getMaxThreads()).isEqualTo(37);
  }

  @Test
  void callableHasTheDeadlineOfItsRequestAndLeavesNoneBehind() throws Exception {
    assertThat(sendRequest(createRequest("/callable", 50_000)).body())
        .isEqualTo(Long.toString(Duration.ofSeconds(50).toNanos()));
    assertThat(
            application.getBean(AsyncTaskExecutor.class).submit(RequestContext::getCurrent).get())
        .isEqualTo(RequestContext.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"/health, 200", "/health/live, 200", "/alive, 200", "/private, 429"})
  void actuatorIsExemptAtAnyPath(String path, int expectedStatus) throws Exception {
    assertThat(sendRequest(createRequest(path, 0)).statusCode()).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/annotated", "/mapped", "/filtered", "/secured"})
  void shedFollowsTheCorsPolicy(String path) throws Exception {
    var allowed = sendRequest(createRequest(path, 0).header("Origin", ORIGIN));
    var forbidden = sendRequest(createRequest(path, 0).header("Origin", "https://other.example"));
    var preflight =
        sendRequest(
            createRequest(path, 0)
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .headers("Origin", ORIGIN, "Access-Control-Request-Method", "GET"));

    assertThat(allowed.statusCode()).isEqualTo(429);
    assertThat(allowed.headers().allValues("Access-Control-Allow-Origin")).containsExactly(ORIGIN);
    assertThat(allowed.headers().allValues("Access-Control-Expose-Headers"))
        .contains("Retry-After");
    assertThat(forbidden.statusCode()).isEqualTo(403);
    assertThat(preflight.statusCode()).isEqualTo(200);
  }

  @Test
  void shedOfARouteWithoutAPolicyAllowsNoOrigin() throws Exception {
    var response = sendRequest(createRequest("/private", 0).header("Origin", ORIGIN));

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.headers().allValues("Access-Control-Allow-Origin")).isEmpty();
  }

  private static HttpRequest.Builder createRequest(String path, int timeoutMillis) {
    String port = application.getEnvironment().getProperty("local.server.port");
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .header("Request-Timeout-Ms", Integer.toString(timeoutMillis));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
