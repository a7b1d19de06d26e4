package dev.marisol.services.store.ledger;

import static java.util.Objects.requireNonNull;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.Sale;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shard: its bookings in commit order, indexed by key. A booking is never changed or
 * removed, so the ledger of every replica is a prefix of one sequence, and its length is the
 * shard's version. Thread-safe: the replication loop appends and the query loop reads.
 */
public final class BookingLedger {
  private static final int NO_BOOKING = -1;
  private static final long INDEX_BYTES_PER_BOOKING = 2 * Integer.BYTES + Long.BYTES;

  /** A bitmap's object header, and slots in two hash tables that may be three eighths full. */
  private static final long INDEX_BYTES_PER_KEY = 64;

  private final int seatCount;
  private final SeatMap noSeats;
  private final BookingPages bookings = new BookingPages();

  /** Updated in place, since each replaced bitmap would be garbage in the old generation. */
  private final Int2ObjectMap<byte[]> bitmapsByKey = new Int2ObjectOpenHashMap<>();

  // The bookings of a key form a linked list of ledger indexes, from the latest backward.
  private final Int2IntMap latestIndexesByKey = new Int2IntOpenHashMap();
  private final IntArrayList previousIndexes = new IntArrayList();
  private final IntArrayList idHashes = new IntArrayList();

  /** For each ledger length from 0 on, the hash chain of the bookings. */
  private final LongArrayList hashes = LongArrayList.of(0L);

  private long lastLogIndex;

  /** See {@link Changes}. */
  private long salesHash;

  public BookingLedger(int seatCount) {
    this.seatCount = seatCount;
    this.noSeats = SeatMap.createEmpty(seatCount);
    latestIndexesByKey.defaultReturnValue(NO_BOOKING);
  }

  public synchronized int countBookings() {
    return bookings.size();
  }

  /** Returns the memory in use, without the spare capacity of lists. */
  public synchronized long estimateMemoryBytes() {
    return bookings.countBytes()
        + bookings.size() * INDEX_BYTES_PER_BOOKING
        + bitmapsByKey.size() * (INDEX_BYTES_PER_KEY + seatCount / Byte.SIZE);
  }

  /** Returns the Raft index of the last booking, or 0. */
  public synchronized long getLastLogIndex() {
    return lastLogIndex;
  }

  public synchronized SavedBooking getBooking(int ledgerIndex) {
    return bookings.get(ledgerIndex);
  }

  /**
   * Executes the request that was committed at {@code logIndex}. Every attempt of the request that
   * created a booking gets {@code CREATED}.
   */
  public synchronized BookingResult bookSeat(long logIndex, BookSeat request) {
    BookingResult result = previewResult(request);
    if (result.status() == Status.CREATED) {
      appendBooking(new SavedBooking(logIndex, result.seat(), request));
    } else if (result.status() == Status.EXISTING
        && request.requestId() != BookSeat.NO_REQUEST_ID) {
      SavedBooking existing = requireNonNull(findBooking(request.key(), request.bookingId()));
      if (existing.request().requestId() == request.requestId()) {
        return existing.toResult(Status.CREATED);
      }
    }
    return result;
  }

  /**
   * Returns the result that {@code request} would have now as a new request, and changes nothing.
   */
  public synchronized BookingResult previewResult(BookSeat request) {
    SeatMap sold = getSoldSeats(request.key());
    SavedBooking existing = findBooking(request.key(), request.bookingId());
    if (existing != null) {
      return existing.request().withRequestId(request.requestId()).equals(request)
          ? existing.toResult(Status.EXISTING)
          : BookingResult.withoutBooking(Status.BOOKING_ID_REUSED);
    }
    int seat = request.seat();
    if (seat == BookSeat.ANY_SEAT) {
      seat = findFreeSeat(sold);
      if (seat == seatCount) {
        return BookingResult.withoutBooking(Status.SOLD_OUT);
      }
    } else if (sold.isSold(seat)) {
      return BookingResult.withoutBooking(Status.SEAT_TAKEN);
    }
    return new BookingResult(Status.CREATED, seat, request.rider());
  }

  /**
   * Appends the next booking of the sequence.
   *
   * @throws IllegalArgumentException if {@code booking} cannot follow the last one
   */
  public synchronized void appendBooking(SavedBooking booking) {
    int key = booking.request().key();
    int seat = booking.seat();
    if (booking.logIndex() <= lastLogIndex
        || seat < 0
        || seat >= seatCount
        || getSoldSeats(key).isSold(seat)) {
      throw new IllegalArgumentException(
          booking + " must have a free seat and a logIndex above " + lastLogIndex);
    }
    // The pages can be full, so they come first: a failure leaves the ledger unchanged.
    bookings.add(booking);
    byte[] updated = getSoldSeats(key).withSold(seat).getBytes();
    byte[] stored = bitmapsByKey.putIfAbsent(key, updated);
    if (stored != null) {
      System.arraycopy(updated, 0, stored, 0, updated.length);
    }
    previousIndexes.add(latestIndexesByKey.put(key, bookings.size() - 1));
    idHashes.add(booking.request().bookingId().hashCode());
    hashes.add(booking.extendHash(hashes.topLong()));
    salesHash += new Sale(key, seat).getHash();
    lastLogIndex = booking.logIndex();
  }

  /** Returns the hash chain of the first {@code bookingCount} bookings. */
  public synchronized long getPrefixHash(int bookingCount) {
    return hashes.getLong(bookingCount);
  }

  /** Returns the hash chain of the bookings up to {@code logIndex}. */
  public synchronized long getHash(long logIndex) {
    int minCount = logIndex >= lastLogIndex ? bookings.size() : 0;
    int maxCount = bookings.size();
    while (minCount < maxCount) {
      int middle = (minCount + maxCount) >>> 1;
      if (bookings.get(middle).logIndex() <= logIndex) {
        minCount = middle + 1;
      } else {
        maxCount = middle;
      }
    }
    return hashes.getLong(minCount);
  }

  /** Returns, by log index, the hash after each booking that {@code requests} would add. */
  public synchronized NavigableMap<Long, Long> previewHashes(SortedMap<Long, BookSeat> requests) {
    Set<Integer> keys = requests.values().stream().map(BookSeat::key).collect(Collectors.toSet());
    BookingLedger copy = new BookingLedger(seatCount);
    IntStream.range(0, bookings.size())
        .mapToObj(bookings::get)
        .filter(booking -> keys.contains(booking.request().key()))
        .forEach(copy::appendBooking);
    int copiedCount = copy.countBookings();
    requests.forEach(copy::bookSeat);
    NavigableMap<Long, Long> preview = new TreeMap<>();
    long hash = hashes.topLong();
    for (int ledgerIndex = copiedCount; ledgerIndex < copy.countBookings(); ledgerIndex++) {
      SavedBooking booking = copy.getBooking(ledgerIndex);
      hash = booking.extendHash(hash);
      preview.put(booking.logIndex(), hash);
    }
    return preview;
  }

  public synchronized SeatSnapshot readAvailability(int key, long currentAtNanos) {
    return new SeatSnapshot(
        getSoldSeats(key), bookings.size(), salesHash, currentAtNanos, currentAtNanos);
  }

  public synchronized BookingResult readBooking(int key, String bookingId) {
    SavedBooking booking = findBooking(key, bookingId);
    return booking == null
        ? BookingResult.withoutBooking(Status.NOT_FOUND)
        : booking.toResult(Status.EXISTING);
  }

  /** Returns the hash of each booking id of {@code key} if it is sold out, and otherwise none. */
  public synchronized List<Integer> listSoldOutIdHashes(int key) {
    IntArrayList soldOutHashes = new IntArrayList();
    if (findFreeSeat(getSoldSeats(key)) == seatCount) {
      for (int index = latestIndexesByKey.get(key);
          index != NO_BOOKING;
          index = previousIndexes.getInt(index)) {
        soldOutHashes.add(idHashes.getInt(index));
      }
    }
    return soldOutHashes;
  }

  /** Returns the sales after {@code version}, as {@link Changes} defines them. */
  public synchronized Changes readChanges(long version) {
    int currentVersion = bookings.size();
    if (version < Math.max(0, currentVersion - Changes.MAX_SALES) || version > currentVersion) {
      return new Changes(currentVersion, List.of(), salesHash);
    }
    List<Sale> sales = new ArrayList<>(currentVersion - (int) version);
    for (int ledgerIndex = (int) version; ledgerIndex < currentVersion; ledgerIndex++) {
      SavedBooking booking = getBooking(ledgerIndex);
      sales.add(new Sale(booking.request().key(), booking.seat()));
    }
    return new Changes(version, sales, salesHash);
  }

  private static int findFreeSeat(SeatMap sold) {
    return BitSet.valueOf(sold.getBytes()).nextClearBit(0);
  }

  private SeatMap getSoldSeats(int key) {
    byte[] bitmap = bitmapsByKey.get(key);
    return bitmap == null ? noSeats : SeatMap.wrap(bitmap.clone());
  }

  /** Compares at most one hash per seat. */
  private @Nullable SavedBooking findBooking(int key, String bookingId) {
    int idHash = bookingId.hashCode();
    for (int index = latestIndexesByKey.get(key);
        index != NO_BOOKING;
        index = previousIndexes.getInt(index)) {
      if (idHashes.getInt(index) == idHash) {
        SavedBooking booking = bookings.get(index);
        if (booking.request().bookingId().equals(bookingId)) {
          return booking;
        }
      }
    }
    return null;
  }
}
