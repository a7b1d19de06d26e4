package dev.marisol.checker.bound;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The earliest time at which a message can complete a part of its path. A route is monotonic, and
 * only faults make it take any time.
 */
@FunctionalInterface
interface Route {
  Route INSTANT = startNanos -> startNanos;

  long getArrival(long startNanos);

  default boolean isInstant() {
    return equals(INSTANT);
  }

  default Route append(Route next) {
    if (isInstant() || next.isInstant()) {
      return isInstant() ? next : this;
    }
    return startNanos -> next.getArrival(getArrival(startNanos));
  }

  /** Returns the route that takes the fastest of {@code routes}, of which there must be one. */
  static Route selectFastest(Stream<? extends Route> routes) {
    List<Route> choices = new ArrayList<>();
    for (Iterator<? extends Route> iterator = routes.distinct().iterator(); iterator.hasNext(); ) {
      Route route = iterator.next();
      if (route.isInstant()) {
        return INSTANT;
      }
      choices.add(route);
    }
    return startNanos -> {
      long arrivalNanos = Long.MAX_VALUE;
      for (int index = 0; index < choices.size() && arrivalNanos > startNanos; index++) {
        arrivalNanos = Math.min(arrivalNanos, choices.get(index).getArrival(startNanos));
      }
      return arrivalNanos;
    };
  }

  /** Returns the route that ends when a majority of {@code routes} has ended. */
  static Route awaitMajority(List<Route> routes) {
    int index = routes.size() / 2;
    if (routes.stream().filter(Route::isInstant).count() > index) {
      return INSTANT;
    }
    return startNanos -> {
      long[] arrivals = new long[routes.size()];
      Arrays.setAll(arrivals, member -> routes.get(member).getArrival(startNanos));
      Arrays.sort(arrivals);
      return arrivals[index];
    };
  }
}
