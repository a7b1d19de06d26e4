package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.Demand;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the offered load into independent {@link ArrivalSource}s, and selects those of one event
 * loop. The sources and their seeds do not depend on the number of generators or loops. A popular
 * key group has many sources, so that several loops can send the requests for one key.
 */
final class ArrivalSources {
  private final Scenario scenario;
  private final KeyTables tables;
  private final List<KeyGroup> groups;
  private final KeySelection ownKeys;
  private final LoopShare share;

  /**
   * The sources of one loop while a mix is active.
   *
   * @param totalCount the number of sources of all generators
   */
  record Selection(List<ArrivalSource> sources, int totalCount) {}

  ArrivalSources(Scenario scenario, KeyPartition partition, LoopShare share) {
    this(scenario, new KeyTables(scenario), partition, share);
  }

  private ArrivalSources(
      Scenario scenario, KeyTables tables, KeyPartition partition, LoopShare share) {
    this(scenario, tables, new OwnedKeys(scenario, tables, partition), share);
  }

  ArrivalSources(Scenario scenario, KeyTables tables, KeySelection ownKeys, LoopShare share) {
    this.scenario = scenario;
    this.share = share;
    this.tables = tables;
    this.ownKeys = ownKeys;
    groups = KeyGroup.listGroups(scenario.inventory());
  }

  Scenario getScenario() {
    return scenario;
  }

  /** Creates this loop's sources, for blocks with {@code blockSize} expected arrivals in total. */
  Selection createSources(OfferedLoad.Mix mix, int blockSize, long seed) {
    List<ArrivalSource> sources = new ArrayList<>();
    int totalCount = 0;
    int generatorSourceCount = 0;
    for (Demand demand : Demand.listDemands(scenario, tables, mix)) {
      for (KeyGroup group : groups) {
        double meanCount = blockSize * demand.getShare(group);
        int sourceCount = (int) Math.ceil(meanCount / ArrivalSource.MAX_MEAN_COUNT);
        if (ownKeys.hasKeysOf(group)) {
          // StrictMath gives the same arrivals on every host and JDK.
          double emptyBlockProbability = StrictMath.exp(-meanCount / sourceCount);
          for (int index = totalCount; index < totalCount + sourceCount; index++) {
            if (generatorSourceCount++ % share.loopCount() == share.loopIndex()) {
              long sourceSeed = LoadSeeds.deriveSeed(seed, index);
              sources.add(
                  new ArrivalSource(
                      demand,
                      group,
                      ownKeys.createFilter(group),
                      index,
                      emptyBlockProbability,
                      sourceSeed));
            }
          }
        }
        totalCount += sourceCount;
      }
    }
    return new Selection(sources, totalCount);
  }
}
