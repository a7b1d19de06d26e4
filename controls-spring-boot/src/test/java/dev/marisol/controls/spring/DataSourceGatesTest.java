package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabase;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabaseBuilder;
import org.springframework.jdbc.datasource.embedded.EmbeddedDatabaseType;
import org.springframework.security.authentication.ProviderManager;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.authentication.dao.DaoAuthenticationProvider;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.core.userdetails.UserDetails;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.jdbc.JdbcIndexedSessionRepository;
import org.springframework.transaction.support.TransactionTemplate;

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
  void saveOfASessionIsNotShed() {
    runAfterTheDeadline(
        gated -> {
          SessionRepository<?> sessions =
              new JdbcIndexedSessionRepository(
                  new JdbcTemplate(gated),
                  new TransactionTemplate(new DataSourceTransactionManager(gated)));

          assertThat(sessions.findById(saveSession(sessions))).isNotNull();
        });
  }

  private static <S extends Session> String saveSession(SessionRepository<S> sessions) {
    S session = sessions.createSession();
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
