package dev.gtflow.simulation;

/** The kinds of job that a run may draw. */
enum JobKind {
  /** A fixed, nondeterministic job with every channel type. */
  CHANNEL_TYPES,
  /** A random graph with every kind of state, compared with a model of each key. */
  GENERATED,
  /** A random graph of event-time operators, compared with a batch computation. */
  EVENT_TIME,
  /** A job that reads the sinks of another, whose input the producers send. */
  CHAINED
}
