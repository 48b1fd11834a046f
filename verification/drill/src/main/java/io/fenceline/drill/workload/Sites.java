package io.fenceline.drill.workload;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the machines stand. Log nodes, feeders and hosts are each dealt round the sites, so five
 * nodes in three sites stand 2, 2 and 1. The first site has the client, and is to have the leader.
 *
 * @param all empty in a workload without sites
 */
public record Sites(List<Entry> all) {
  public static final Sites NONE = new Sites(List.of());

  /** One site, with its round trip to each earlier one. */
  public record Entry(String name, List<Double> roundTripMillis) {}

  /** The site of the log node, the feeder or the host with this index. */
  public int of(int index) {
    return all.isEmpty() ? 0 : index % all.size();
  }

  /** That site's name, or empty. */
  public String nameOf(int index) {
    return all.isEmpty() ? "" : all.get(of(index)).name();
  }

  /** Which of so many log nodes, feeders or hosts stand in a site. */
  public List<Integer> in(int site, int count) {
    return IntStream.range(0, count).filter(index -> of(index) == site).boxed().toList();
  }

  public double roundTripMillis(int site, int other) {
    return site == other
        ? 0
        : all.get(Math.max(site, other)).roundTripMillis().get(Math.min(site, other));
  }

  /** -1 if there is none. */
  int named(String name) {
    return all.stream().map(Entry::name).toList().indexOf(name);
  }
}
