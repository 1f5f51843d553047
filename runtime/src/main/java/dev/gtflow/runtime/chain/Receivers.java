package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;

/** The present receivers of one outbound channel, which splits and merges change. */
final class Receivers {
  private RangeLookup lookup;

  Receivers(RangeMap map) {
    lookup = new RangeLookup(map);
  }

  void setMap(RangeMap map) {
    lookup = new RangeLookup(map);
  }

  int getCount() {
    return lookup.getRangeCount();
  }

  int selectIndex(int routingHash) {
    return lookup.selectIndex(routingHash);
  }
}
