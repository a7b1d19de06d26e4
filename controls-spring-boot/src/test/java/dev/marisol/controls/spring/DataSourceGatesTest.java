package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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
import org.springframework.security.core.AuthenticationException;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.core.userdetails.UserDetails;
import org.springframework.session.FlushMode;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.jdbc.JdbcIndexedSessionRepository;
import org.springframework.transaction.support.TransactionTemplate;

class DataSourceGatesTest {
  @EnableConfigurationProperties(AdmissionProperties.class)
  static class Defaults {}

  private final ShedRecord record = new ShedRecord();

  /** Spring Security turns this exception into a 401, so the filter needs the record. */
  @Test
  void shedOfAUserLookupIsRecordedOnTheRequest() {
    runAfterTheDeadline(
        gated -> {
          ProviderManager manager =
              new ProviderManager(new DaoAuthenticationProvider(name -> loadUser(gated, name)));

          assertThatThrownBy(
                  () ->
                      manager.authenticate(
                          new UsernamePasswordAuthenticationToken("ana", "password")))
              .isInstanceOf(AuthenticationException.class);
          assertThat(record.getReason()).isEqualTo(ShedReason.DEADLINE_EXPIRED);
        });
  }

  @ParameterizedTest
  @EnumSource(FlushMode.class)
  void saveOfASessionAfterAnAdmittedQueryIsNotShed(FlushMode flushMode) {
    runAfterTheDeadline(
        gated -> {
          JdbcIndexedSessionRepository sessions =
              new JdbcIndexedSessionRepository(
                  new JdbcTemplate(gated),
                  new TransactionTemplate(new DataSourceTransactionManager(gated)));
          sessions.setFlushMode(flushMode);
          RequestContext.DEFAULT
              .withDeadline(Deadline.after(Duration.ofMinutes(1)))
              .runTask(() -> loadUser(gated, "ana"));

          assertThat(((SessionRepository<?>) sessions).findById(saveSession(sessions))).isNotNull();
          assertThat(record.getReason()).isNull();
        });
  }

  private static <S extends Session> String saveSession(SessionRepository<S> sessions) {
    S session = sessions.createSession();
    session.setAttribute("order", 1);
    sessions.save(session);
    return session.getId();
  }

  /** Runs {@code check} on a gated pool, in a request whose deadline has expired. */
  private void runAfterTheDeadline(Consumer<DataSource> check) {
    EmbeddedDatabase pool =
        new EmbeddedDatabaseBuilder()
            .generateUniqueName(true)
            .setType(EmbeddedDatabaseType.H2)
            .addScript("org/springframework/session/jdbc/schema-h2.sql")
            .build();
    RequestContext expired = RequestContext.DEFAULT.withDeadline(Deadline.after(Duration.ZERO));
    try (var beans = new AnnotationConfigApplicationContext(Defaults.class);
        RequestContext.Scope unused = expired.attach();
        RequestContext.Scope unusedRecord = ShedRecord.attach(record)) {
      DataSourceGates gates = new DataSourceGates(beans.getBeanProvider(AdmissionProperties.class));
      DataSource gated =
          (DataSource)
              gates.postProcessAfterInitialization(new DelegatingDataSource(pool), "users");

      check.accept(gated);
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
