package dev.marisol.testbed.service;

import dev.marisol.proxy.UpstreamAddress;
import dev.marisol.testbed.load.AddressBalancer;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives the proxy of a run the servers that riders use without it. They take turns over the
 * addresses of a host name, while an upstream keeps to one, so each address becomes an upstream.
 */
final class ServiceUpstreams {
  private ServiceUpstreams() {}

  /**
   * Blocks for a lookup of each name, which fixes the number of its upstreams. Each of those stands
   * for a position among the name's addresses, and so follows a later change of them.
   */
  static List<UpstreamAddress> listUpstreams(List<URI> urls, UpstreamAddress.Resolver resolver) {
    return urls.stream()
        .map(url -> UpstreamAddress.parse(url.getScheme() + "://" + url.getRawAuthority()))
        .distinct()
        .flatMap(
            origin ->
                IntStream.range(0, countAddresses(origin.host(), resolver))
                    .mapToObj(
                        index ->
                            new UpstreamAddress(
                                origin.host(),
                                origin.port(),
                                origin.usesTls(),
                                name ->
                                    selectAddresses(List.of(resolver.resolveName(name)), index))))
        .toList();
  }

  private static int countAddresses(String hostName, UpstreamAddress.Resolver resolver) {
    try {
      return listPreferred(List.of(resolver.resolveName(hostName))).size();
    } catch (UnknownHostException e) {
      // The name had an address for the probe, and the proxy repeats its lookup.
      return 1;
    }
  }

  /** Returns one preferred address, and then those of the other IP version as a fallback. */
  private static InetAddress[] selectAddresses(List<InetAddress> lookup, int index) {
    List<InetAddress> preferred = listPreferred(lookup);
    return Stream.concat(
            Stream.of(preferred.get(index % preferred.size())),
            lookup.stream().filter(address -> !preferred.contains(address)))
        .toArray(InetAddress[]::new);
  }

  /** Sorts them, since a DNS server may rotate its answer. */
  private static List<InetAddress> listPreferred(List<InetAddress> lookup) {
    return lookup.stream()
        .filter(address -> AddressBalancer.isPreferred(address, lookup))
        .distinct()
        .sorted(Comparator.comparing(InetAddress::getAddress, Arrays::compareUnsigned))
        .toList();
  }
}
