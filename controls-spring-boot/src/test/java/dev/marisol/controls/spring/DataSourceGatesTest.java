package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.beans.MutablePropertyValues;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.InfrastructureProxy;
import org.springframework.core.convert.support.DefaultConversionService;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabase;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabaseBuilder;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabaseType;
import org.springframework.security.authentication.ProviderManager;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.authentication.dao.DaoAuthenticationProvider;
import org.springframework.security.core.Authentication;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.core.userdetails.UserDetails;
import org.springframework.security.core.userdetails.UserDetailsService;
import org.springframework.security.web.authentication.rememberme.AbstractRememberMeServices;
import org.springframework.security.web.authentication.rememberme.JdbcTokenRepositoryImpl;
import org.springframework.security.web.authentication.rememberme.PersistentTokenBasedRememberMeServices;
import org.springframework.session.FlushMode;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.jdbc.JdbcIndexedSessionRepository;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.validation.BindException;
import org.springframework.validation.DataBinder;

class DataSourceGatesTest {
  @EnableConfigurationProperties(AdmissionProperties.class)
  static class Defaults {}

  @Test
  void shedIsNotReportedAsWrongCredentials() {
    runAfterTheDeadline(
        gated -> {
          ProviderManager manager =
              new ProviderManager(new DaoAuthenticationProvider(name -> loadUser(gated, name)));

          assertThat(
                  manager.authenticate(new UsernamePasswordAuthenticationToken("ana", "password")))
              .matches(authentication -> authentication.isAuthenticated());
        });
  }

  @Test
  void lookupOfAProviderWithoutAManagerIsNotShed() {
    runAfterTheDeadline(
        gated ->
            assertThat(
                    new DaoAuthenticationProvider(name -> loadUser(gated, name))
                        .authenticate(new UsernamePasswordAuthenticationToken("ana", "password")))
                .matches(authentication -> authentication.isAuthenticated()));
  }

  /** A token filter calls this service itself, and usually answers any failure with 401. */
  @Test
  void onlyTheLookupOfAUserServiceIsNotShed() {
    runAfterTheDeadline(
        gated -> {
          var users =
              new UserDetailsService() {
                @Override
                public UserDetails loadUserByUsername(String name) {
                  return findProfile(name);
                }

                UserDetails findProfile(String name) {
                  return loadUser(gated, name);
                }
              };
          UserDetailsService lambda = name -> loadUser(gated, name);

          assertThat(users.loadUserByUsername("ana").getUsername()).isEqualTo("ana");
          assertThat(lambda.loadUserByUsername("ana").getUsername()).isEqualTo("ana");
          assertThatThrownBy(() -> users.findProfile("ana")).isInstanceOf(ShedException.class);
        });
  }

  /** A form with an entity, which a converter loads. */
  public static final class Form {
    public @Nullable UserDetails user;
    public int seatCount;
  }

  @ParameterizedTest
  @CsvSource({"user, true", "seatCount, false"})
  void shedWhileAFormIsBoundIsNotInvalidInput(String fieldName, boolean isShed) {
    runAfterTheDeadline(
        gated -> {
          DefaultConversionService converters = new DefaultConversionService();
          converters.addConverter(String.class, UserDetails.class, name -> loadUser(gated, name));
          DataBinder binder = new DataBinder(new Form());
          binder.initDirectFieldAccess();
          binder.setConversionService(converters);
          binder.bind(new MutablePropertyValues(Map.of(fieldName, "ana")));
          List<ShedReason> reasons = new ArrayList<>();

          new ShedExceptionResolver((request, response, reason) -> reasons.add(reason))
              .resolveException(
                  createMock(HttpServletRequest.class, Map.of()),
                  createMock(
                      HttpServletResponse.class,
                      Map.of("isCommitted", false, "getHeaderNames", List.of())),
                  null,
                  new BindException(binder.getBindingResult()));

          assertThat(binder.getBindingResult().getErrorCount()).isEqualTo(1);
          assertThat(reasons).hasSize(isShed ? 1 : 0);
        });
  }

  @Test
  void logoutRemovesTheRememberMeTokens() {
    runAfterTheDeadline(
        gated -> {
          JdbcTemplate pool =
              new JdbcTemplate((DataSource) ((InfrastructureProxy) gated).getWrappedObject());
          pool.execute(JdbcTokenRepositoryImpl.CREATE_TABLE_SQL);
          pool.update("insert into persistent_logins values ('ana', 'series', 'token', now())");
          JdbcTokenRepositoryImpl tokens = new JdbcTokenRepositoryImpl();
          tokens.setDataSource(gated);

          new PersistentTokenBasedRememberMeServices("key", name -> loadUser(gated, name), tokens)
              .logout(
                  createMock(
                      HttpServletRequest.class, Map.of("getContextPath", "", "isSecure", true)),
                  createMock(HttpServletResponse.class, Map.of()),
                  new UsernamePasswordAuthenticationToken("ana", "password"));

          assertThat(pool.queryForList("select * from persistent_logins")).isEmpty();
        });
  }

  @Test
  void shedDoesNotLogOutARememberedUser() {
    runAfterTheDeadline(
        gated -> {
          var services =
              new AbstractRememberMeServices("key", name -> loadUser(gated, name)) {
                @Override
                protected void onLoginSuccess(
                    HttpServletRequest request,
                    HttpServletResponse response,
                    Authentication user) {}

                @Override
                protected UserDetails processAutoLoginCookie(
                    String[] tokens, HttpServletRequest request, HttpServletResponse response) {
                  return getUserDetailsService().loadUserByUsername(tokens[0]);
                }
              };
          Cookie[] cookies = {new Cookie("remember-me", "YW5h")}; // "ana" in Base64.

          assertThat(
                  services.autoLogin(
                      createMock(HttpServletRequest.class, Map.of("getCookies", cookies)),
                      createMock(HttpServletResponse.class, Map.of())))
              .isNotNull();
        });
  }

  @ParameterizedTest
  @EnumSource(FlushMode.class)
  void saveOfASessionIsNotShed(FlushMode flushMode) {
    runAfterTheDeadline(
        gated -> {
          JdbcIndexedSessionRepository sessions =
              new JdbcIndexedSessionRepository(
                  new JdbcTemplate(gated),
                  new TransactionTemplate(new DataSourceTransactionManager(gated)));
          sessions.setFlushMode(flushMode);

          assertThat(((SessionRepository<?>) sessions).findById(saveSession(sessions))).isNotNull();
        });
  }

  /** Returns a mock whose methods return null unless {@code results} has their name. */
  private static <T> T createMock(Class<T> type, Map<String, ?> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> results.get(method.getName())));
  }

  private static <S extends Session> String saveSession(SessionRepository<S> sessions) {
    S session = sessions.createSession();
    session.setAttribute("order", 1);
    sessions.save(session);
    return session.getId();
  }

  /** Runs {@code check} on a gated pool that sheds any other query. */
  private static void runAfterTheDeadline(Consumer<DataSource> check) {
    EmbeddedDatabase pool =
        new EmbeddedDatabaseBuilder()
            .generateUniqueName(true)
            .setType(EmbeddedDatabaseType.H2)
            .addScript("org/springframework/session/jdbc/schema-h2.sql")
            .build();
    RequestContext expired = RequestContext.DEFAULT.withDeadline(Deadline.after(Duration.ZERO));
    try (var beans = new AnnotationConfigApplicationContext(Defaults.class);
        RequestContext.Scope unused = expired.attach()) {
      DataSourceGates gates = new DataSourceGates(beans.getBeanProvider(AdmissionProperties.class));
      DataSource gated =
          (DataSource)
              gates.postProcessAfterInitialization(new DelegatingDataSource(pool), "users");

      check.accept(gated);
      assertThatThrownBy(gated::getConnection).isInstanceOf(ShedException.class);
    } finally {
      pool.shutdown();
    }
  }

  private static UserDetails loadUser(DataSource users, String name) {
    try (Connection unused = users.getConnection()) {
      return User.withUsername(name).password("{noop}password").build();
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
