package dev.gtflow.runtime.task;

import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.restore.ParentSection;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The components of one epoch of a task, and the participants of its checkpoints. */
final class TaskParts {
  private final Map<Class<?>, TaskComponent> components = new LinkedHashMap<>();
  private final Map<String, CheckpointParticipant> participants = new LinkedHashMap<>();

  private Optional<ChainDriver> chain = Optional.empty();

  void addChain(ChainDriver driver) {
    addComponent(driver);
    addParticipant(SectionNames.KEYED_STATE, driver.getStore().getLog());
    addParticipant(InputBacklog.SECTION_NAME, driver.getInputs().getBacklog());
    chain = Optional.of(driver);
  }

  /**
   * Is empty in a task that runs no stages, until their code has started, and once it is closed.
   */
  Optional<ChainDriver> findChain() {
    return chain;
  }

  void addComponent(TaskComponent component) {
    if (components.putIfAbsent(component.getClass(), component) != null) {
      throw new IllegalStateException("the task already has a " + component.getClass().getName());
    }
  }

  void addParticipant(String sectionName, CheckpointParticipant participant) {
    if (participants.putIfAbsent(sectionName, participant) != null) {
      throw new IllegalStateException("section \"" + sectionName + "\" already has an owner");
    }
  }

  <C extends TaskComponent> Optional<C> findComponent(Class<C> type) {
    return Optional.ofNullable(components.get(type)).map(type::cast);
  }

  Collection<TaskComponent> getComponents() {
    return components.values();
  }

  /** Returns the map, by section name, that the task's checkpointer reads. */
  Map<String, CheckpointParticipant> getParticipants() {
    return participants;
  }

  List<ParentSection> listParentSections() {
    return components.values().stream()
        .flatMap(component -> component.listParentSections().stream())
        .toList();
  }

  Optional<String> findStallCause(TaskChannels channels) {
    Optional<String> cause = Optional.empty();
    for (OutboundChannel channel : channels.getOutboundChannels()) {
      cause = cause.or(channel::getStallCause);
    }
    for (TaskComponent component : components.values()) {
      cause = cause.or(component::getStallCause);
    }
    return cause;
  }

  void closeChain() {
    components.remove(ChainDriver.class);
    chain.ifPresent(ChainDriver::close);
    chain = Optional.empty();
  }

  void closeComponents() {
    components.values().forEach(TaskComponent::close);
    components.clear();
    chain = Optional.empty();
  }
}
