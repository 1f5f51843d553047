package dev.gtflow.control.balance;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The parts of a task that should run on other nodes, although no whole task of its node can move.
 *
 * @param shares of the task's load, one for each piece; their sum is below 1
 */
public record Surplus(List<Double> shares) {
  /** Returns the surplus that leaves {@code childCount} equal children. */
  public static Surplus createEqual(int childCount) {
    return new Surplus(Collections.nCopies(childCount - 1, 1.0 / childCount));
  }

  /** Returns the ascending shares of the load at which the pieces start. */
  public List<Double> listCuts() {
    return IntStream.range(0, shares.size())
        .mapToObj(index -> 1 - shares.stream().skip(index).mapToDouble(share -> share).sum())
        .toList();
  }
}
