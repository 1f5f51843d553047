package dev.gtflow.simulation.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gtflow.simulation.jobs.KeyStates.Cell;
import dev.gtflow.simulation.jobs.KeyStates.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The successive states of one key in a stage that runs a {@link StateProgram}, as hashes. */
public final class ProgramStates {
  private final int inputStepIndex;
  private final KeyStates reference = KeyStates.createReference();
  private final List<Long> hashesBySequence = new ArrayList<>(List.of(computeHash(reference)));

  public ProgramStates(int inputStepIndex) {
    this.inputStepIndex = inputStepIndex;
  }

  /** Extends the states to all of the key's input. */
  public void addInput(KeyModel model) {
    while (hashesBySequence.size() <= model.getInputCount()) {
      GeneratedOperators.runProgram(
          reference, model.getOutput(inputStepIndex, hashesBySequence.size()));
      hashesBySequence.add(computeHash(reference));
    }
  }

  /**
   * Returns the first sequence from {@code minSequence} on that leaves the queried {@code json}.
   */
  public OptionalInt findSequence(JsonNode json, int minSequence) {
    long hash = computeHash(parseStates(json));
    return IntStream.range(minSequence, hashesBySequence.size())
        .filter(sequence -> hashesBySequence.get(sequence) == hash)
        .findFirst();
  }

  private static KeyStates parseStates(JsonNode json) {
    KeyStates states = KeyStates.createReference();
    for (Field field : Field.values()) {
      states.row().set(field, json.get("row").path(field.name()).asLong());
    }
    if (!json.get("number").isNull()) {
      states.number().set(json.get("number").asLong());
    }
    if (!json.get("value").isNull()) {
      states.value().set(parseCell(json.get("value")));
    }
    for (JsonNode entry : json.get("map")) {
      states.map().put(entry.get(0).asLong(), parseCell(entry.get(1)));
    }
    for (JsonNode entry : json.get("ordered-map")) {
      states
          .orderedMap()
          .put(
              entry.get("position").asLong(),
              entry.get("id").asText(),
              parseCell(entry.get("value")));
    }
    json.get("list").forEach(element -> states.list().add(parseCell(element)));
    return states;
  }

  private static Cell parseCell(JsonNode json) {
    return new Cell(json.get("digest").asLong(), json.get("text").asText());
  }

  private static long computeHash(KeyStates states) {
    Cell value = states.value().get();
    long[] hash = {states.row().get(Field.FIRST)};
    hash[0] = mixHash(hash[0], states.row().get(Field.SECOND));
    hash[0] = mixHash(hash[0], states.number().getOrDefault(-1L));
    hash[0] = mixHash(hash[0], value == null ? -1 : value.computeHash());
    states.list().forEach(cell -> hash[0] = mixHash(hash[0], cell.computeHash()));
    states.map().forEach((key, cell) -> hash[0] += mixHash(key, cell.computeHash()));
    states
        .orderedMap()
        .forEachInRange(
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            entry ->
                hash[0] +=
                    mixHash(
                        mixHash(entry.position(), entry.id().hashCode()),
                        entry.value().computeHash()));
    return hash[0];
  }

  private static long mixHash(long hash, long value) {
    return Long.rotateLeft((hash + 1) * 0x9E3779B97F4A7C15L, 29) ^ value;
  }
}
