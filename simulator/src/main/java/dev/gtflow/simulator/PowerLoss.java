package dev.gtflow.simulator;

/** Unwinds the action during which a simulated machine lost power. */
final class PowerLoss extends Error {
  private static final long serialVersionUID = 1;

  PowerLoss() {
    super("simulated power loss", null, true, false);
  }
}
