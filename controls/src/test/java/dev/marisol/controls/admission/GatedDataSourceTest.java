package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class GatedDataSourceTest {
  private static final String MISSING_DATABASE_URL = "jdbc:h2:mem:missing;IFEXISTS=TRUE";

  private final JdbcDataSource database = new JdbcDataSource();
  private final WorkerGate gate = new WorkerGate(1);
  private final DataSource dataSource = new GatedDataSource(database, gate);

  @BeforeEach
  void setDatabaseUrl() {
    database.setURL("jdbc:h2:mem:");
  }

  @Test
  void blocksAnotherThreadUntilTheConnectionIsClosed() throws Exception {
    Connection first = dataSource.getConnection();
    FutureTask<Connection> second = new FutureTask<>(dataSource::getConnection);
    new Thread(second).start();
    Threads.waitUntil(() -> gate.getWaitingCount() == 1);

    first.close();
    first.close();

    assertThat(second.get().isClosed()).isFalse();
    assertThat(gate.getRunningCount()).isEqualTo(1);
    second.get().close();
    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void usesOnePermitForNestedConnectionsAndAnotherAfterThem() throws SQLException {
    try (Connection unused = dataSource.getConnection()) {
      dataSource.getConnection().close();
      assertThat(gate.getRunningCount()).isEqualTo(1);
    }
    dataSource.getConnection("user", "password").close();

    assertThat(gate.getAdmittedCount()).isEqualTo(2);
  }

  @Test
  void transactionThatWaitsForAQueryOnAnotherThreadNeedsOnePermit() throws Exception {
    Executor executor = RequestContext.wrapExecutor(task -> new Thread(task).start());
    FutureTask<Boolean> query =
        new FutureTask<>(
            () -> {
              try (Connection connection = dataSource.getConnection()) {
                return connection.isValid(1);
              }
            });

    try (Connection unused = dataSource.getConnection()) {
      executor.execute(query);
      assertThat(query.get()).isTrue();
    }

    assertThat(gate.getAdmittedCount()).isOne();
    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void transactionsThatFillAnAdaptiveGateStillRunTheirQueries() throws Exception {
    WorkerGate fullGate = WorkerGate.builder().limit(new ConcurrencyLimit(1, 20, 10_000)).build();
    DataSource gated = new GatedDataSource(database, fullGate);
    ExecutorService threads = Executors.newCachedThreadPool();
    CountDownLatch queryStart = new CountDownLatch(1);
    Callable<Boolean> query =
        () -> {
          try (Connection connection = gated.getConnection()) {
            return connection.isValid(1);
          }
        };
    Callable<Boolean> transaction =
        () -> {
          try (Connection unused = gated.getConnection()) {
            queryStart.await();
            FutureTask<Boolean> task = new FutureTask<>(query);
            RequestContext.wrapExecutor(threads).execute(task);
            return task.get();
          }
        };
    try {
      List<Future<Boolean>> results =
          Stream.generate(() -> threads.submit(transaction)).limit(25).toList();
      Threads.waitUntil(() -> fullGate.getRunningCount() == 20 && fullGate.getWaitingCount() == 5);

      queryStart.countDown();

      assertThat(results).extracting(Future::get).containsOnly(true);
      assertThat(fullGate.getAdmittedCount()).isEqualTo(25);
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void releasesThePermitOnAbortButNotOnAFailedStatement() throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      assertThatThrownBy(() -> connection.prepareStatement("malformed"))
          .isInstanceOf(SQLException.class);
      assertThat(gate.getRunningCount()).isEqualTo(1);

      connection.abort(Runnable::run);

      assertThat(gate.getRunningCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "prepared", "callable", "rows", "metadata", "unwrap"})
  void releasesThePermitThroughEveryReferenceToTheConnection(String source) throws SQLException {
    Connection connection = dataSource.getConnection();
    Connection reference =
        switch (source) {
          case "statement" -> connection.createStatement().getConnection();
          case "prepared" -> connection.prepareStatement("select 1").getConnection();
          case "callable" -> connection.prepareCall("call 1").getConnection();
          case "rows" ->
              connection.createStatement().executeQuery("select 1").getStatement().getConnection();
          case "metadata" -> connection.getMetaData().getConnection();
          default -> connection.unwrap(Connection.class);
        };

    reference.close();

    assertThat(gate.getRunningCount()).isZero();
    assertThat(reference).isSameAs(connection);
  }

  @Test
  void discardsThePermitOfAFailedConnection() {
    database.setURL(MISSING_DATABASE_URL);

    assertThatThrownBy(dataSource::getConnection).isInstanceOf(SQLException.class);
    assertThatThrownBy(dataSource::getConnection).isInstanceOf(SQLException.class);

    assertThat(gate.getAdmittedCount()).isEqualTo(2);
    assertThat(gate.getRunningCount()).isZero();
    assertThat(gate.getServiceTimeNanos()).isZero();
  }

  @Test
  void shedsBeforeItConnects() {
    database.setURL(MISSING_DATABASE_URL);

    try (RequestContext.Scope unused =
        RequestContext.DEFAULT.withDeadline(Deadline.after(Duration.ZERO)).attach()) {
      assertThatThrownBy(dataSource::getConnection).isInstanceOf(ShedException.class);
    }
  }

  /** Every {@code period}th request of a route uses another pool before its query. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "10, true"})
  void routeThatCannotBeShedAtThePoolIsShedBeforeItStarts(int period, boolean expectedGranted)
      throws Exception {
    ManualClock clock = new ManualClock();
    WorkerGate httpGate = WorkerGate.builder().scheduler(clock).build();
    WorkerGate poolGate =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(1)).scheduler(clock).build();
    DataSource gated = new GatedDataSource(database, poolGate);
    RequestContext background = RequestContext.DEFAULT.withPriority(Priority.BACKGROUND);
    AdmissionRequest export = new AdmissionRequest(background, "export", 0);
    for (int index = 1; index <= 40; index++) {
      ShedRecord record = new ShedRecord();
      try (Permit permit = httpGate.acquire(export);
          RequestContext.Scope unused = CurrentPermit.attach(permit);
          RequestContext.Scope unusedRecord = ShedRecord.attach(record)) {
        if (index % period == 0) {
          dataSource.getConnection().close();
        }
        try (Connection unusedConnection = gated.getConnection()) {
          clock.advance(Duration.ofMillis(50));
        }
      }
    }
    List<CompletableFuture<Permit>> backlog =
        Stream.generate(() -> poolGate.acquireAsync(RequestContext.DEFAULT)).limit(10).toList();

    assertThat(httpGate.acquire(export).isGranted()).isEqualTo(expectedGranted);
    assertThat(httpGate.acquireAsync(export).join().isGranted()).isEqualTo(expectedGranted);
    assertThat(httpGate.acquire(new AdmissionRequest(background, "page", 0)).isGranted()).isTrue();
    backlog.forEach(decision -> decision.thenAccept(Permit::close).join());
    assertThat(httpGate.acquire(export).isGranted()).isTrue();
  }

  /** Every {@code period}th request is a cache miss, which makes a call and then a query. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void requestThatQueriesAfterACallIsShedAtThatCall(int period) throws Exception {
    ManualClock clock = new ManualClock();
    WorkerGate httpGate = WorkerGate.builder().scheduler(clock).build();
    WorkerGate partnerGate = new WorkerGate(1);
    WorkerGate poolGate =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(1)).scheduler(clock).build();
    DataSource gated = new GatedDataSource(database, poolGate);
    AdmissionRequest search =
        new AdmissionRequest(RequestContext.DEFAULT.withPriority(Priority.BACKGROUND), "search", 0);
    for (int index = 1; index <= 20 * period; index++) {
      try (Permit permit = httpGate.acquire(search);
          RequestContext.Scope unused = CurrentPermit.attach(permit);
          RequestContext.Scope unusedRecord = ShedRecord.attach(new ShedRecord())) {
        if (index % period == 0) {
          partnerGate.runCall(() -> "fare");
          gated.getConnection().close();
        }
      }
    }
    var unusedHolder = poolGate.acquireAsync(RequestContext.DEFAULT);

    ShedRecord record = new ShedRecord();
    try (Permit permit = httpGate.acquire(search);
        RequestContext.Scope unused = CurrentPermit.attach(permit);
        RequestContext.Scope unusedRecord = ShedRecord.attach(record)) {
      assertThat(permit.isGranted()).as("a hit starts").isTrue();
      assertThatThrownBy(() -> partnerGate.runCall(() -> "fare")).isInstanceOf(ShedException.class);
      assertThat(record.isExecuted()).isFalse();
      assertThat(new WorkerGate(1).runCall(() -> "another partner")).isNotEmpty();
    }
  }

  @Test
  void criticalRequestOvertakesAFirstConnectionThatCannotBeShed() throws Exception {
    ManualClock clock = new ManualClock();
    WorkerGate poolGate =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(1)).scheduler(clock).build();
    Permit holder = poolGate.acquire(RequestContext.DEFAULT);
    FutureTask<Connection> unsheddable =
        new FutureTask<>(
            () -> {
              try (RequestContext.Scope unused = ShedRecord.attach(new ShedRecord())) {
                ShedRecord.clearCurrent();
                return new GatedDataSource(database, poolGate).getConnection();
              }
            });
    new Thread(unsheddable).start();
    Threads.waitUntil(() -> poolGate.getWaitingCount() == 1);
    CompletableFuture<Permit> critical =
        poolGate.acquireAsync(RequestContext.DEFAULT.withPriority(Priority.CRITICAL));
    clock.advance(Duration.ofMillis(10));

    holder.close();

    assertThat(critical).isCompletedWithValueMatching(Permit::isGranted);
    critical.join().close();
    unsheddable.get().close();
  }

  @Test
  void keepsTheInterruptStatusOfAWaitingThread() throws InterruptedException {
    gate.acquire(RequestContext.DEFAULT);
    Thread.currentThread().interrupt();

    assertThatThrownBy(dataSource::getConnection)
        .isInstanceOf(SQLException.class)
        .hasCauseInstanceOf(InterruptedException.class);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void unwrapsToThePoolOnlyForATypeThatItLacks() throws SQLException {
    assertThat(dataSource.unwrap(DataSource.class)).isSameAs(dataSource);
    assertThat(dataSource.unwrap(JdbcDataSource.class)).isSameAs(database);
    assertThat(dataSource.isWrapperFor(JdbcDataSource.class)).isTrue();
    assertThat(dataSource.isWrapperFor(String.class)).isFalse();
  }
}
