package dev.gtflow.simulation.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/** The expected output of every step of a {@link GeneratedJob}, for one key. */
public final class KeyModel {
  /**
   * The model of one step. A source has its own index as both input indexes.
   *
   * @param functionFactory creates, for each key, a stateful function of the two inputs' items
   */
  record StepModel(
      int firstInputIndex, int secondInputIndex, Supplier<BinaryOperator<Item>> functionFactory) {}

  private final List<StepModel> steps;
  private final List<BinaryOperator<Item>> functions;
  private final List<Item[]> outputsBySequence = new ArrayList<>();

  KeyModel(List<StepModel> steps) {
    this.steps = steps;
    functions = steps.stream().map(step -> step.functionFactory.get()).toList();
  }

  public int getInputCount() {
    return outputsBySequence.size();
  }

  public Item getOutput(int stepIndex, int sequence) {
    return outputsBySequence.get(sequence - 1)[stepIndex];
  }

  /** Adds the key's next item, which every source gets. */
  public void addInput(Item item) {
    Item[] outputs = new Item[steps.size()];
    for (int index = 0; index < outputs.length; index++) {
      StepModel step = steps.get(index);
      outputs[index] = item;
      outputs[index] =
          functions.get(index).apply(outputs[step.firstInputIndex], outputs[step.secondInputIndex]);
    }
    outputsBySequence.add(outputs);
  }
}
