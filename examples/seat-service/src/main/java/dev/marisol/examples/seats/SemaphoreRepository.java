package dev.marisol.examples.seats;

import com.zaxxer.hikari.HikariDataSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.springframework.context.annotation.Profile;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.stereotype.Component;
import org.springframework.web.server.ResponseStatusException;

/** For comparison: a semaphore of the pool's size, and a map of futures that coalesces reads. */
@Component
@Profile("semaphore")
final class SemaphoreRepository extends SeatRepository {
  private static final long ACQUIRE_TIMEOUT_MILLIS = 100;

  private final Semaphore connections;
  private final Map<Integer, CompletableFuture<Availability>> reads = new ConcurrentHashMap<>();

  SemaphoreRepository(JdbcClient jdbc, HikariDataSource pool) {
    super(jdbc);
    this.connections = new Semaphore(pool.getMaximumPoolSize(), /* fair= */ true);
  }

  @Override
  public Availability readAvailability(int train) {
    CompletableFuture<Availability> read = new CompletableFuture<>();
    CompletableFuture<Availability> sharedRead = reads.putIfAbsent(train, read);
    if (sharedRead != null) {
      return sharedRead.join();
    }
    try {
      return read.completeAsync(() -> readWithPermit(train), Runnable::run).join();
    } finally {
      reads.remove(train);
    }
  }

  @Override
  void bookSeat(long bookingId, int train) {
    acquirePermit();
    try {
      super.bookSeat(bookingId, train);
    } finally {
      connections.release();
    }
  }

  private Availability readWithPermit(int train) {
    acquirePermit();
    try {
      return super.readAvailability(train);
    } finally {
      connections.release();
    }
  }

  private void acquirePermit() {
    try {
      if (connections.tryAcquire(ACQUIRE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new ResponseStatusException(HttpStatus.TOO_MANY_REQUESTS);
  }
}
