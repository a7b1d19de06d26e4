package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random operator steps and mistakes on four hosts, after each of which the chain must hold every
 * booking that it has acknowledged. Set {@code marisol.firstSeed}, {@code marisol.seedCount} and
 * {@code marisol.stepCount} to replay a seed or to run more.
 */
@EnabledOnOs(OS.LINUX)
class RandomOperationsIT {
  private static final int[] HOSTS = {0, 1, 2, 3};

  /** A cold copy of every host, and the bookings that it holds. */
  private record Image(String name, Set<Integer> bookings, Set<Integer> replicaHosts) {}

  @TempDir private Path root;
  private final List<Image> images = new ArrayList<>();
  private Set<Integer> bookings = new TreeSet<>();
  private int nextNumber;
  private SplittableRandom random;
  private LoopbackChain chain;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("marisol.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("marisol.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Timeout(1200)
  void keepsEveryAcknowledgedBooking(long seed) throws Exception {
    random = new SplittableRandom(seed);
    chain = new LoopbackChain(root, HOSTS.length, 1, 3, "store.repair_delay=8s");
    try (LoopbackChain unused = chain) {
      chain.startHosts(HOSTS);
      bookSeats();
      forkChain();
      for (int step = 0; step < Integer.getInteger("marisol.stepCount", 3); step++) {
        bookSeats();
        switch (random.nextInt(7)) {
          case 0 -> moveReplica();
          case 1 -> loseHostUntilRepair();
          case 2 -> forkChain();
          case 3, 4 -> startOneHostOnWrongDirectory();
          case 5 -> startThreeHostsOnWrongDirectories();
          default -> restoreImageWithoutOneHost();
        }
        chain.getHost(0).waitUntilHealthy();
        verifyBookings();
      }
    }
  }

  private void bookSeats() throws Exception {
    int endNumber = nextNumber + random.nextInt(1, 12);
    chain.createClient().bookSeats(nextNumber, endNumber);
    IntStream.range(nextNumber, endNumber).forEach(bookings::add);
    nextNumber = endNumber;
  }

  private void verifyBookings() throws Exception {
    assertThat(chain.createClient().listMissingBookings(nextNumber)).noneMatch(bookings::contains);
  }

  private void moveReplica() throws Exception {
    chain.getHost(0).waitUntilHealthy();
    chain.moveReplicas(drawElement(List.copyOf(listReplicaHosts())));
  }

  /** Host 0 takes the commands. */
  private void loseHostUntilRepair() throws Exception {
    int host = random.nextInt(1, HOSTS.length);
    chain.getProcess(host).close();
    chain.getHost(0).waitForStatus("host %d [^\n]*does not reply".formatted(host));
    chain.getHost(0).waitUntilHealthy();
    chain.startHosts(host);
  }

  /** Adds two images: a copy, and that copy after it has run by itself. */
  private void forkChain() throws Exception {
    Image original = stopAndSaveImage();
    chain.startHosts(HOSTS);
    moveReplica();
    bookSeats();
    stopAndSaveImage();
    chain.loadImage(original.name(), HOSTS);
    bookings = new TreeSet<>(original.bookings());
    chain.startHosts(HOSTS);
  }

  /**
   * Hosts 0 and 1 have the nodes that a booking needs, so the others can be checked beside them.
   */
  private void startOneHostOnWrongDirectory() throws Exception {
    int host = random.nextInt(2, HOSTS.length);
    chain.stopHosts(host);
    chain.saveImage("own", host);
    loadWrongDirectory(drawElement(images), host);
    chain.launchHosts(host);
    chain.waitForStart(host);
    verifyBookings();
    chain.stopHosts(host);
    // The wrong directory may have become the shard's, so the host's own is now an old one.
    chain.loadImage("own", host);
    chain.startHosts(host);
  }

  /** One host runs on with the right marks, so the others must refuse or hold every booking. */
  private void startThreeHostsOnWrongDirectories() throws Exception {
    int keptHost = random.nextInt(HOSTS.length);
    int[] hosts = IntStream.of(HOSTS).filter(host -> host != keptHost).toArray();
    Image own = stopAndSaveImage();
    chain.startHosts(HOSTS);
    chain.stopHosts(hosts);
    Image wrong = drawElement(images);
    for (int host : hosts) {
      loadWrongDirectory(wrong, host);
    }
    chain.launchHosts(hosts);
    boolean isServing = true;
    for (int host : hosts) {
      isServing &= chain.waitForStart(host);
    }
    if (isServing) {
      BookingClient riders = chain.createClient();
      for (int number : bookings) {
        assertThat(riders.sendRequest("GET", number)).as("booking %d", number).isNotEqualTo(404);
      }
    }
    chain.stopHosts(HOSTS);
    chain.loadImage(own.name(), HOSTS);
    chain.startHosts(HOSTS);
  }

  /** The host without a replica in the image returns later, with its present directory. */
  private void restoreImageWithoutOneHost() throws Exception {
    Image image = drawElement(images);
    int[] hosts = image.replicaHosts().stream().mapToInt(Integer::intValue).toArray();
    chain.stopHosts(HOSTS);
    chain.loadImage(image.name(), hosts);
    chain.getHost(hosts[random.nextInt(hosts.length)]).runCommand(0, "restore");
    bookings = new TreeSet<>(image.bookings());
    chain.startHosts(hosts);
    chain.startHosts(
        IntStream.of(HOSTS).filter(host -> !image.replicaHosts().contains(host)).toArray());
  }

  private void loadWrongDirectory(Image image, int host) throws IOException {
    if (random.nextBoolean() || !Files.exists(root.resolve(image.name() + "/" + host + "/data"))) {
      chain.loadImage(image.name(), host);
    } else {
      chain.replaceDirectory(image.name() + "/" + host + "/data", host + "/data");
    }
  }

  private Image stopAndSaveImage() throws Exception {
    chain.getHost(0).waitUntilHealthy();
    Image image = new Image("image-" + random.nextLong(), Set.copyOf(bookings), listReplicaHosts());
    chain.stopHosts(HOSTS);
    chain.saveImage(image.name(), HOSTS);
    images.add(image);
    return image;
  }

  private Set<Integer> listReplicaHosts() {
    return Pattern.compile("(?m)^host ([0-9]) \\(.*store-0-")
        .matcher(chain.getHost(0).getStatus())
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
